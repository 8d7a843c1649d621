# Peers on starved machines were late, and some did not say so

**Found by** a [rehearsal on 13 machines](../fleet-at-full-size.md), with 263 `orphaned`, 14 `two_hosts` and 5 `silent_failure`.

**Reproduced.** `bench/swarm/full-size.toml` ran at 64107c20 as 13 processes on two cores, beside a compiler.

| peers | lag at p99, ms | `orphaned` | `two_hosts` | others |
| --- | --- | --- | --- | --- |
| 1,035 | 705 | 258 | 1 | 1 `overbooked` |
| 1,275 | 893 | 1,734 | 58 | none |

No event was lost, repeated or misordered, and no packet passed a fence. The logs keep 36 of the `two_hosts`. Each is two roots that took 4 to 7 s to become one, and none is a term with two hosts or an epoch with two roots.
The checker allows ten round trips of the modelled network, and takes a machine as paused only after a whole second. A lag just under that makes the real round trip up to 1.8 s, so no audio is in time. Those two kinds are lateness, and such a run says `OVERLOAD`.
The checker was left as it is.

The simulator gave all three kinds, on links that hold everything for 500 to 1,100 ms, fifty times a minute. `silent_failure`, in 2 to 4 calls of 150, was a wrong answer.

**Cause.** A peer dated its host's word by when it read it. One that had waited a second used up all the margin between the peer's 5 s and the promised 6.

**Fix.** The word is dated back by how much later than usual its datagram came. Then none of 450 such calls had a `silent_failure`.

**Test.** `AHostsLastWord.IsDatedByWhenItWasSaidThoughItWaitedOnTheWay`, which failed before.

**Cost.** None measured.
