# Few direct links, and calls of 500

A connection costs a page memory and CPU: 59 idle ones take 24% to 64% of a core in Firefox. A full mesh of 500 programs costs
125,000 handshakes, and the tree's map outgrew a message at 175 members. [network.md](../docs/network.md#large-calls) has the design.

## Options

| option | verdict |
| --- | --- |
| Treat a page as a symmetric NAT, and keep probing every other link through a relay | Not built. At 500 the relayed keepalives alone come to about 10 Mbit/s at the hubs, by arithmetic |
| Route along the tree | Not built. The messages that matter are sent just when the tree is broken |
| Links that rest, three hubs, and a cache of spare links | Chosen. Every member keeps its contact, so the log and media needed no change |

Once idle links carry nothing, two things that rode on them need another way. Who is in the call now comes from the roster, and changes
of cards flow down the tree.

## Against the full mesh

These are the same 60 calls of `scenarios/pages.toml` (`--seed 9001 --scale 0.06`). For the full mesh, cards did not say that they were
pages'. Cells are audio gaps in ms, p50 / p99 / max.

| | links of a leaf, p50 / p99 | transfer | a relay leaves | a relay dies | the host dies | frames on time |
| --- | --- | --- | --- | --- | --- | --- |
| Full mesh | 42 / 59 | 58 / 108 / 160 | 60 / 137 / 291 | 72 / 165 / 415 | 81 / 194 / 244 | 99.95% |
| On demand, first version | 8 / 12 | 57 / 105 / 171 | 63 / 180 / 295 | 74 / 184 / 442 | 89 / 233 / 279 | 99.92% |
| On demand | 8 / 12 | 58 / 133 / 247 | 63 / 135 / 284 | 74 / 169 / 447 | 91 / 194 / 1,561 | 99.77% |

The first version woke a link through any hub, often the one that had just died, and let an orphan ask first where it had no link. Both
were changed together. Sixty calls do not resolve a p99 to better than tens of ms. But the median at the host's death is 10 ms worse in both versions,
and a few calls lose video without any event (its calm p99 is 671 ms against 331). Neither has been traced. The gap of 1,561 ms is that of a backup after it had taken over.

A search of 400 calls of programs gave the same figures before and after the first version, since none has over 80 members. `search --pages --council servers --seed 7`
failed in 29 of 1,000 calls with the full mesh, and in 15 of its first 600 with the first version and other changes of that day. All 15 had a
link that was full. Earlier, many failed because a page's card did not say that its NAT was symmetric.

## One call of 500

This is one call of `bench/town-hall.toml` (`--call hall:1`), in the simulator's development build, with a temporary probe on the root. Its CPU time
includes media, the checker's hooks and the cache misses of 500 peers in one process. No call of that size has run on real processes.

| | measured | aimed for |
| --- | --- | --- |
| Audio gap p99: a transfer; five relays die; the host dies | 131; 188; 290 ms | 220 at the host's death |
| A line from everyone within 3 s | each acknowledged within 0.8 s | 5 s |
| Join, p50 / p99 | 1.7 / 3.8 s | 2 s at p99 |
| Control sent by a leaf, and by the root, between events | 55 to 70; 2,000 to 2,600 kbit/s | 60; 700 |
| The root's share of a core | 15% without loss, 30 to 40% at 5% | 5% |
| The root's longest step | about 4 ms, and 11 once in the transfer | 10 ms |

While all 500 joined, the checker counted `orphaned` 21 times. The ten that it described had a parent, and only late audio for 6 s.

We guessed that the join storm's cost would be cards and knocks. It was padding: newcomers knew few members but the root, so they all
measured their uplinks against it, and it received 98 Mbit/s. Trains now avoid the hubs, which leaves 11 to 15 Mbit/s once the call is large.
In a calm call the root's control is mostly others' relayed datagrams, the host's heartbeats to every member with their answers, and the reports.

## Bugs on the way

A carrier that reported a spare connection as down was told to disconnect from inside that very call, and freed what it was walking over. It showed as a
simulated call that never ended. The links now disconnect only at their own review.
