# Where the time goes when 3,000 hosts die

The main job is to keep sound, video and events flowing while hosts are replaced. This is that job at the brief's full size:
`bench/swarm/full-size.toml` on 246 virtual machines of eight cores, with 40,000 calls and 247,001 native members. Every link lost a
tenth of its packets, 3,043 hosts were killed within a second, and one server of each three died half way through that second.
The product was that of 5555d10e. `make bench-fleet` prints these tables. None of the members was a tab, and
[where-a-death-goes.md](where-a-death-goes.md) has the same tables for simulated tabs.

## The phases

Times are in ms since the call's own host died. They cover all 3,017 struck calls whose machines did not lose power later, whether or not
those machines kept up.

| phase | half | 90% | 99% | last | limit, half / 99% |
| --- | --- | --- | --- | --- | --- |
| A new root has taken over | 92 | 147 | 408 | none in 12 calls | |
| A listener's gap in sound | 110 | 268 | 535 | 900 | 88 / 490 |
| A listener's gap in video | 212 | 417 | 1,459 | 21,282 | 178 / 587 |
| A member stands for host | 106 | 178 | 416 | | |
| It is elected | 357 | 576 | 1,339 | | |
| It can acknowledge events | 449 | 675 | 1,440 | 4,367 | 230 / 399 |
| All struck calls of a machine have a host, since the fleet's first death | 1,510 | 2,164 | 3,015 | 5,254 | about 1,160 for half |

So the whole job took 5.3 s against a limit of about 1.4 s, and its long tail, from 90% of the machines to the last, was 3.1 s.

The limits come from `make bench-roofline ARGS=bench/swarm/full-size.toml`, which plays an ideal tree on the same links, with their
losses and Wi-Fi stalls. Its figure for events is the first acknowledgement after the death. The deaths are spread over a second, and a machine
has about 13 of them, so the last row's limit is 0.93 s plus that figure, and the whole job's is 1 s plus its p99.

## What the machines did

This covers the 1.4 s from the first death until nine calls in ten had a host, from each kernel's own counts, read every second.

| share of the cores | computing | in the kernel, mostly sending | network interrupts | waiting for the disk | idle | taken by the machine's host |
| --- | --- | --- | --- | --- | --- | --- |
| 180 machines of whole calls | 40.0% | 4.0% | 1.0% | 0.9% | 47.9% | 6.3% |
| 60 machines of calls that cross | 21.5% | 6.7% | 1.5% | 0.7% | 63.1% | 6.5% |
| 6 servers | 10.1% | 19.1% | 6.6% | 2.4% | 57.6% | 4.3% |

Most of that work is the media of the 37,000 calls that were not struck. A surviving server went from 28,000 datagrams a second to at most
48,000, and none put off a host's write. So no machine was the bottleneck, and **a struck call spends its time waiting:**

| a typical call waits | ms |
| --- | --- |
| to be sure that the host is dead | 106 |
| for its ballot, which is nearly three round trips to the servers | 239 |
| for the servers to store the new host's first entry, which is one round trip | 89 |

## Why the last were last

These are the 296 calls that still had no host after 675 ms.

| first cause that holds | calls |
| --- | --- |
| A machine of the call fell behind, since its own host took its cores | 96 |
| The root changed more than once | 42 |
| More than one ballot was needed | 151 |
| One ballot, with lost datagrams | 7 |

A quarter of all calls were on machines that fell behind, and a third of the last tenth were, so slow machines explain little. Leaving them out
moves the p99 only from 1,440 to 1,306. The tail is mostly the protocol's own: a ballot that fails is repeated about 500 ms later, and
after 1.3 s others stand too and split the votes. The slowest call needed eight ballots.

The longest gaps in video recur when the simulator plays the same calls (`--call small:31614` and `small:34229`). In the two that were traced, every
survivor was a phone with 3 Mbit/s, and the video had one layer of 900 kbit/s. A phone can feed two such children at 10% loss. The new root
had taken three or more, withheld video from one after another, and needed seconds to move them below each other.

## What follows from it

- **Sound is within a quarter of its limit** at the median, and a tenth at p99. Little is left to gain for native members.
- **Events take twice their limit at the median, and 3.6 times at p99.** The cure is in how members coordinate, not in more machines: fewer
  round trips in a ballot, and a quicker second try.
- **Video's p99 is 2.5 times its limit,** in calls where no survivor has room for everyone.
