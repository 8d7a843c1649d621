# Keys without a handshake

## The problem
A newcomer to a call of 60 makes 59 links at once, at up to 20% loss, some through a relay. A member
restarts with any disk, and its old datagrams may arrive after its new ones.

## Options
| option | verdict |
| --- | --- |
| DTLS or QUIC for each pair | Not built. They bring their own timers and randomness into a core that must be deterministic, and several flights to lose |
| Noise IK, as in WireGuard | Not built. One round trip, but two ends that start at once, as hole punching demands, need a tie-break, and each path tried needs handshake state |
| One signed exchange key for each run, spread on its card | Built. Both ends derive the same keys alone, so the first datagram is already sealed, and any probe on any path is a complete greeting |

The price is that keys are forward secret for each run and not for each link, and that two runs
always derive the same keys. A link that is dropped and made again would repeat nonces and forget
its replay window. So numbers restart above all that were used, and such a link delivers nothing
until it has answered a fresh probe.

With everyone behind a NAT, 40 ms round trips and 20% loss, a newcomer's first message reaches the
creator after 90 ms at the median and 560 ms at p99 (200 seeds).

## Which run is newer
A counter on disk fails with an old or empty disk, and a clock can be set back. But runs do not
overlap. A run that answers a probe sent after another was accepted has outlived it. That costs one
round trip, and only on a restart.

## What went wrong
- **A hello sealed for the receiver's previous run** left a valid card that was never probed. It also
  counted as known, so gossip never sent it again, and two restarted members could miss each other
  for good. The random search found it. Probing the card's addresses fixed that, except for a caller
  behind a symmetric NAT, which can be reached only where it called from. It gets one hello there.
- **Replacing the invite leaked.** Cards from a member were trusted, so one member that had missed
  the replacement could meet a holder of the old invite and introduce it to all. A test showed it.
  Cards now carry a pass under the invite, bound to the identity key.
- **A kicked member behind a NAT was never told**, because nobody punches to a banned member. Only
  the test behind a real NAT showed it. The notice now answers the rendezvous's introduction.
