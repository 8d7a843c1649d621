# What the search's failing calls have in common

Before the fixes below, the search failed 19 of 40,000 calls on seeds 701 to 704, 10 of 15,000 on seed 801 and 6 of 20,000 on seeds
106152 and 106153. One was a `silent_failure` and the rest `orphaned`. None broke a promise about events.

Any change makes a rare failure vanish by chance. So each call was played in six versions, which add up to 1.2 ms to every path from its
start. Most fail in several. Calls are written as seed:call, and the figures are failing versions before and after.

| mechanism | calls | outcome |
| --- | --- | --- |
| [A thin downlink states no limit](bugs/thin-downlink-never-stated.md), or [standbys fill it](bugs/standbys-fill-a-thin-downlink.md) | 106152:6923, 701:4191, 701:5308, 702:7271, 703:5175, 801:8794, 801:14584 | 27, 6 |
| [A long queue on a parent's uplink](bugs/children-stay-behind-a-long-queue.md) | 701:8541, 702:3280, 702:6271, 702:8581; and with every uplink at 380 to 460 kbit/s, 701:9690, 801:2025, 801:6917, 106153:9092 | The last four fail as often as before |
| [Greetings flood a house](bugs/probes-keep-a-thin-house-flooded.md) of four on about 1 Mbit/s, when 25 to 55 members join within seconds | 701:5394, 703:1866, 703:3987, 801:848, 801:3929, 801:14800, 106152:6792 | 40, 33 |
| The log's messages fill the founder's uplink of 1 to 2 Mbit/s, when 40 to 60 join within seconds | 702:3687, 702:7528, 801:8753, 801:11104, 106152:4962 | Open: 22, 19 |
| [The root is far from everyone](bugs/far-root-makes-everyone-late.md) | 106152:3401, 704:4048 | Too rare in their versions to tell; its stories show it |
| [A very late member finds no seat early enough](bugs/very-late-member-never-climbs.md) | 712:3546, varied from just before its fault | 12 of 12, 0 |
| A restarted member behind a symmetric NAT finds no port in 6 s | 703:3247, 703:4198, 711:588 | Open |
| The checker took a rendezvous to have refilled in 1 s | 106153:2444 | 4, 0 |
| The checker takes a host as unable while its voters answer only one after the other | 801:1711 | Open. The member said `disconnected` 5 s after the last such answer |

## After the fixes

The search failed 23 of 40,000 calls on seeds 711 to 714 before the fixes to climbing and to probes, and 12 of 40,000 on seeds 721 to 724 with all of them.
Other fixes came between the builds, and counts this small are uncertain by a third.

Every shipped scenario, on its own seed, scaled to about 20,000 peer-seconds. Each cell is before, then after all of these fixes.

| scenario | calls | audio on time | frames on time | `talker_kbps` | `wire_ratio` | delay p99, ms | roots a call-hour | `disconnected` | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `blameless` | 56 | 0.9250, 0.9248 | 0.904, 0.904 | 596, 596 | 1.43, 1.43 | 1024, 1032 | 45, 47 | 101, 101 | 0, 0 |
| `bottleneck` | 8 | 0.9839, 0.9837 | 0.707, 0.715 | 613, 619 | 1.20, 1.21 | 803, 795 | 0, 0 | 0, 0 | 0, 0 |
| `bursts-200` | 20 | 0.8575, 0.8541 | 0.783, 0.771 | 543, 533 | 1.89, 1.91 | 827, 819 | 237, 189 | 0, 1 | 0, 0 |
| `bursts-50` | 20 | 0.9829, 0.9830 | 0.963, 0.967 | 694, 695 | 1.76, 1.77 | 483, 475 | 57, 72 | 0, 0 | 0, 0 |
| `bursts` | 5 | 0.9773, 0.9797 | 0.950, 0.951 | 804, 805 | 1.69, 1.71 | 520, 512 | 12, 12 | 0, 0 | 0, 0 |
| `cellular` | 12 | 0.9750, 0.9745 | 0.945, 0.938 | 859, 853 | 1.19, 1.19 | 705, 705 | 52, 30 | 0, 1 | 0, 0 |
| `crowd` | 8 | 1.0000, 1.0000 | 0.998, 0.999 | 900, 902 | 1.42, 1.41 | 266, 258 | 90, 90 | 0, 0 | 0, 0 |
| `deep-buckets` | 17 | 0.9999, 1.0000 | 1.000, 1.000 | 1811, 1811 | 1.11, 1.10 | 154, 152 | 49, 49 | 0, 0 | 0, 0 |
| `evening` | 11 | 0.9976, 0.9975 | 0.997, 0.997 | 750, 750 | 1.16, 1.16 | 195, 197 | 11, 16 | 0, 0 | 0, 0 |
| `far-regions` | 38 | 0.9998, 0.9999 | 1.000, 1.000 | 732, 732 | 1.17, 1.17 | 242, 240 | 248, 248 | 0, 0 | 0, 0 |
| `gallery` | 30 | 0.9973, 0.9978 | -, - | 1131, 1123 | 1.44, 1.44 | 303, 299 | 240, 229 | 0, 0 | 0, 0 |
| `half-finished` | 14 | 0.9567, 0.9576 | 0.955, 0.956 | 648, 652 | 1.44, 1.44 | 211, 213 | 243, 246 | 26, 20 | 0, 0 |
| `handoff` | 23 | 0.9998, 0.9998 | 0.999, 0.999 | 739, 739 | 1.16, 1.16 | 150, 141 | 220, 223 | 0, 0 | 0, 0 |
| `homes` | 14 | 0.9989, 0.9982 | 0.996, 0.994 | 742, 741 | 1.16, 1.17 | 258, 274 | 97, 89 | 0, 0 | 0, 0 |
| `host-loss-bursts` | 34 | 0.9790, 0.9786 | 0.950, 0.948 | 747, 746 | 1.55, 1.55 | 496, 483 | 246, 249 | 0, 0 | 0, 0 |
| `host-loss-wired` | 34 | 0.9998, 0.9999 | 0.998, 0.999 | 770, 769 | 1.47, 1.48 | 244, 240 | 156, 137 | 0, 0 | 0, 0 |
| `host-loss` | 36 | 0.9993, 0.9993 | 0.998, 0.998 | 743, 744 | 1.48, 1.47 | 242, 240 | 147, 134 | 0, 0 | 0, 0 |
| `hosts-alone` | 37 | 0.9993, 0.9995 | 0.999, 0.999 | 732, 733 | 1.16, 1.16 | 158, 156 | 10, 10 | 0, 0 | 0, 0 |
| `large-region` | 37 | 0.9992, 0.9995 | 0.998, 0.999 | 748, 748 | 1.18, 1.18 | 158, 152 | 26, 23 | 4, 4 | 0, 0 |
| `loss-10` | 20 | 1.0000, 1.0000 | 1.000, 1.000 | 721, 720 | 1.45, 1.46 | 213, 217 | 0, 0 | 0, 0 | 0, 0 |
| `loss-15` | 20 | 1.0000, 1.0000 | 0.999, 1.000 | 720, 720 | 1.56, 1.57 | 236, 238 | 0, 0 | 0, 0 | 0, 0 |
| `loss-20` | 20 | 1.0000, 1.0000 | 0.999, 0.998 | 720, 719 | 1.69, 1.70 | 256, 260 | 0, 0 | 0, 0 | 0, 0 |
| `meetings` | 26 | 1.0000, 1.0000 | -, - | 927, 902 | 1.20, 1.19 | 203, 193 | 201, 205 | 0, 0 | 0, 0 |
| `no-public-address` | 30 | 0.9999, 0.9999 | 1.000, 1.000 | 907, 907 | 1.18, 1.17 | 174, 168 | 178, 178 | 0, 0 | 0, 0 |
| `outage-untold` | 37 | 0.9994, 0.9993 | 0.999, 0.999 | 728, 728 | 1.16, 1.16 | 160, 156 | 10, 10 | 1, 1 | 0, 0 |
| `phones` | 37 | 0.9999, 0.9999 | 0.990, 0.991 | 893, 894 | 1.18, 1.18 | 332, 319 | 174, 174 | 0, 0 | 0, 0 |
| `regional-outage` | 37 | 0.9987, 0.9992 | 0.998, 0.999 | 738, 738 | 1.16, 1.16 | 162, 162 | 13, 13 | 2, 2 | 0, 0 |
| `sudden-caps` | 76 | 0.9579, 0.9601 | 0.515, 0.521 | 462, 469 | 1.45, 1.41 | 770, 754 | 438, 400 | 0, 0 | 3, 2 |
| `thin-far` | 38 | 1.0000, 1.0000 | 0.912, 0.913 | 273, 274 | 1.36, 1.36 | 532, 541 | 216, 216 | 0, 0 | 0, 0 |
| `thin-listeners` | 29 | 0.9998, 0.9998 | -, - | 1055, 1057 | 1.16, 1.15 | 133, 131 | 120, 120 | 0, 0 | 0, 0 |

## Links that audio and control alone overfill

Three more mechanisms were mended: [a queue that audio keeps full](bugs/audio-keeps-its-own-queue-full.md), [a flooded house that states no limit](bugs/flooded-house-states-no-limit.md), and
[a shared link that fills again](bugs/crowd-returns-after-a-squeeze.md). Each call was played in twelve versions, which add up to 3.3 ms to every round trip.

| group | calls | failing versions before, after |
| --- | --- | --- |
| Every uplink is capped | 701:9690, 721:7323, 801:2025, 801:6917, 106153:9092 | 39, 10 of 60 |
| A thin house is flooded | 701:5394, 703:1866, 801:14800, 106152:6792 | 30, 12 of 48 |
| The same, behind 500 ms of buffer | 801:848, 801:3929 | Open: 24, 24 of 24 |
| The founder's thin uplink, while 40 to 60 join | 702:3687, 702:7528, 801:8753, 801:11104, 106152:4962 | Open: 38, 31 of 60. The log's messages and others' relayed greetings fill it |
| A restarted member behind a symmetric NAT | 703:4198 | Open: 7, 10 of 12 |

Of the first 10,000 calls of seed 721, four failed before and two after: 5348, a flooded house, and 4286, which has not been traced. Other fixes came between the builds.

Every shipped scenario but `cellular`, as above, before and after these fixes, the rollback of a starved move, and the padding of a collapsed claim.

| scenario | calls | audio on time | frames on time | `talker_kbps` | `wire_ratio` | delay p99, ms | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `blameless` | 41 | 0.9291, 0.9290 | 0.899, 0.913 | 593, 598 | 1.43, 1.57 | 1032, 1049 | 0, 0 |
| `bottleneck` | 6 | 0.9853, 0.9819 | 0.715, 0.705 | 620, 606 | 1.21, 1.20 | 786, 918 | 0, 0 |
| `bursts-200` | 16 | 0.8611, 0.8587 | 0.782, 0.785 | 522, 523 | 1.91, 1.93 | 819, 827 | 0, 0 |
| `bursts-50` | 16 | 0.9841, 0.9845 | 0.970, 0.973 | 668, 671 | 1.77, 1.75 | 467, 463 | 0, 0 |
| `bursts` | 5 | 0.9797, 0.9830 | 0.951, 0.957 | 805, 812 | 1.71, 1.69 | 512, 492 | 0, 0 |
| `crowd` | 6 | 1.0000, 1.0000 | 0.999, 0.998 | 901, 902 | 1.42, 1.41 | 266, 270 | 0, 0 |
| `deep-buckets` | 14 | 1.0000, 1.0000 | 1.000, 1.000 | 1812, 1812 | 1.11, 1.11 | 154, 154 | 0, 0 |
| `evening` | 10 | 0.9974, 0.9975 | 0.996, 0.997 | 742, 743 | 1.16, 1.16 | 201, 195 | 0, 0 |
| `far-regions` | 26 | 0.9998, 0.9998 | 1.000, 1.000 | 729, 729 | 1.17, 1.17 | 248, 236 | 0, 0 |
| `gallery` | 22 | 0.9975, 0.9969 | -, - | 1100, 1119 | 1.41, 1.41 | 303, 311 | 0, 0 |
| `half-finished` | 12 | 0.9579, 0.9586 | 0.957, 0.957 | 684, 683 | 1.43, 1.43 | 207, 207 | 0, 0 |
| `handoff` | 18 | 0.9997, 0.9997 | 0.999, 0.999 | 695, 694 | 1.17, 1.17 | 143, 145 | 0, 0 |
| `homes` | 13 | 0.9982, 0.9981 | 0.995, 0.993 | 737, 736 | 1.17, 1.17 | 260, 260 | 0, 0 |
| `host-loss-bursts` | 25 | 0.9816, 0.9810 | 0.950, 0.950 | 728, 727 | 1.54, 1.57 | 475, 492 | 0, 0 |
| `host-loss-wired` | 25 | 0.9998, 0.9998 | 0.999, 0.999 | 761, 761 | 1.47, 1.47 | 236, 242 | 0, 0 |
| `host-loss` | 25 | 0.9991, 0.9992 | 0.997, 0.997 | 758, 756 | 1.47, 1.47 | 246, 244 | 0, 0 |
| `hosts-alone` | 26 | 0.9994, 0.9994 | 0.999, 0.999 | 736, 736 | 1.16, 1.16 | 152, 156 | 0, 0 |
| `large-region` | 26 | 0.9994, 0.9993 | 0.999, 0.999 | 755, 755 | 1.18, 1.18 | 139, 141 | 0, 0 |
| `loss-10` | 16 | 1.0000, 1.0000 | 1.000, 1.000 | 690, 691 | 1.45, 1.46 | 211, 219 | 0, 0 |
| `loss-15` | 16 | 1.0000, 1.0000 | 1.000, 1.000 | 690, 689 | 1.57, 1.57 | 229, 242 | 0, 0 |
| `loss-20` | 16 | 1.0000, 1.0000 | 0.999, 0.999 | 689, 689 | 1.69, 1.70 | 248, 260 | 0, 0 |
| `meetings` | 21 | 1.0000, 0.9999 | -, - | 925, 947 | 1.19, 1.18 | 195, 188 | 0, 0 |
| `no-public-address` | 23 | 0.9999, 1.0000 | 1.000, 1.000 | 907, 907 | 1.17, 1.17 | 170, 166 | 0, 0 |
| `outage-untold` | 26 | 0.9993, 0.9996 | 0.999, 0.999 | 724, 724 | 1.16, 1.16 | 152, 152 | 0, 0 |
| `phones` | 30 | 0.9999, 0.9999 | 0.990, 0.989 | 893, 892 | 1.18, 1.18 | 328, 328 | 0, 0 |
| `regional-outage` | 26 | 0.9990, 0.9994 | 0.998, 0.999 | 742, 742 | 1.16, 1.17 | 160, 150 | 0, 0 |
| `sudden-caps` | 76 | 0.9601, 0.9556 | 0.521, 0.525 | 469, 471 | 1.41, 1.42 | 754, 778 | 2, 0 |
| `thin-far` | 30 | 1.0000, 1.0000 | 0.912, 0.916 | 274, 275 | 1.36, 1.36 | 541, 541 | 0, 0 |
| `thin-listeners` | 24 | 0.9998, 0.9999 | -, - | 1055, 1050 | 1.16, 1.16 | 133, 135 | 0, 0 |

## The search of 0.3.0

This is at fffa88c.

`lanternhall search --seed 270108 --calls 400000` **exits with 1**: 260 calls fail. [scenarios.md](../docs/scenarios.md)
says what it draws. Add `--trace --call N` to replay one at that commit.

| violation | with no link full | with one full | calls |
| --- | --- | --- | --- |
| `orphaned` | 29 | 200 | 100385, 102242, 102040 |
| `silent_failure` | 7 | 7 | 153062, 170225, 168815 |
| `overbooked`, by the true uplink | 1 | 12 | 361354, 32160 |
| `two_hosts`: two roots for over 3 s | 3 | 1 | 61182, 110868 |
| `acked_lost` and `order` | 1 | 0 | 292 |
| no host at the end | 6 | 1 | 54276, 166380 |
| a member stays disconnected | 0 | 7 | 17155, 20305 |

In 87 calls the full link is a downlink under 1 Mbit/s that housemates share. Call 292 lost an event to a rule
for resuming that [has been replaced](bugs/early-leaver-drops-acknowledged-events.md).

| excused | count |
| --- | --- |
| Orphans with no way to learn an address | 2,275 |
| The network is too slow for the rule | 2,128 |
| No path to whoever holds a floor | 14,964 |
| Otherwise no path | 1,157 |
| The host of two, or the only voter, lost its disk | 1,524 |

## Calls with a keeper, and with pages

Of 22,500 calls on seeds 8101 to 8109, 16 failed. Only five of them had a link full.

| mechanism | calls | outcome |
| --- | --- | --- |
| [A new host waited for newcomers to be the root](bugs/new-host-waits-for-newcomers-to-be-the-root.md) | 4 | Mended. A lone server that has restarted still holds ballots for 4 s, which leaves 2 s for the rest |
| The root's paths grew by 300 ms, and it handed over after 5.9 s | 1 | It now waits 1.5 s for the others to report, not 2.5, and does not prepare. In a story that takes 4.0 s on average, against 4.6 |
| Elections: the losers stand again at once and unseat the winner, nobody stands for 5 s, or the servers or paths are slow | 6 | Open |
| A thin house. In two, members who were behind read the log from the keeper, 16 pages at a time, at up to twice the line's rate | 3 | Open. A read should ask for fewer pages when most are lost |
| A cap on every uplink; a tree too deep after several transfers | 2 | Open |

With pages, 1.5 to 2 calls of 100 fail. Half are of the kinds above. In the others, 15 to 60 pages arrive within a second, and making their connections alone fills a thin house or the founder's link for 4 s.
[Pages did not know their housemates](bugs/pages-do-not-know-their-housemates.md), but mending that hardly changed the count. Two thirds of the connections are opened for the rendezvous's lists and
introductions, which name other newcomers too. These were tried on 30 such calls with thin houses:

| change | calls that fail | audio on time | join in ms, p50 / p99 | kept |
| --- | --- | --- | --- | --- |
| None | 15 | 0.84 | 1,933 / 8,782 | |
| D: cards count towards the call's size, so that the mesh ends sooner | 15 | 0.80 | 1,933 / 7,012 | no |
| D, and relays are neither housemates nor lagging | 14 | 0.81 | 1,933 / 6,423 | that part, since it had fewer violations in each of three comparisons |
| D, and newcomers dial nobody by gossip, and open spare links only once fed | 14 | 0.81 | 1,933 / 7,143 | no |
| D, and a newcomer dials only three of those listed | 10 | 0.73 | 2,851 / 6,423 | no: it also slows joins on good links by 200 ms |

Handing over from a root as soon as its own queue passed 250 ms changed nothing in 900 searched calls. Probing a page through a relay only every 400 ms took their joins' p99 from 5.7 to 4.7 s, and was kept.
A limit on the connections that a hub makes at once has not been tried.

## The search of 0.5.1

| search | failing calls at a66c4b88 | at a8d79d1a |
| --- | --- | --- |
| 10,000 calls | 12 on seed 660113, and 12 on 90210771 | 6 on seed 481516 |
| 1,000 with pages, seed 7 | 15 | 14 |
| 500 meetings, seed 908 | 3 | 0 |

Counts this small move by chance, and many other fixes came between the builds. These were mended: [a joiner's patience](bugs/joiner-waits-for-a-dead-host.md), [a lost mute that newcomers prolonged](bugs/newcomer-prolongs-a-lost-mute.md),
and [a false `duplicate`](bugs/checker-doubts-a-withdrawn-notice.md). These are open, as seed:call at a66c4b88:

| mechanism | calls |
| --- | --- |
| A crowd of pages fills a thin downlink, or a crowd fills its founder's uplink. No kind of message makes up a third of it | 7:140 and 55123:510 with pages; 660113:364 |
| A lone server holds ballots for 4 s after its start | 660113:42, 90210771:2009 |
| A page moves or loses TURN while no server can pass on its offer. The checker seems to count a known address as a path | 7:860 and 7:947 with pages |
| With pages and no TURN, a newcomer behind a symmetric NAT stays out. Listing a program among the anchors did not help | 7:739 and 7:388 with pages |

In 60 calls of 16 to 30 pages with houses on 1 Mbit/s, 43 had an orphan. Sending no trains to a contact with a queue made that 39, slowing a page's greetings from the first retry 42, and both 43. Neither was kept.

## The last searches of 0.5.1

Each seed was fresh. Counts this small move by chance.

| commit | search | failing calls | with a link full | `silent_failure` |
| --- | --- | --- | --- | --- |
| 1253f02b | `--seed 730101 --calls 5000` | 3 | 2 | 0 |
| 1253f02b | `--seed 730102 --calls 6000` | 11 | 4 | 3 |
| 04aea498 | `--seed 882302 --calls 10000` | 10 | 6 | 0 |
| 04aea498 | `--pages --council servers --seed 882301 --calls 1000` | 13 | 10 | 0 |
| e5cabdee | `--seed 615208 --calls 10000` | 6 | 5 | 0 |
| e5cabdee | `--pages --council servers --seed 615207 --calls 1000` | 14 | 11 | 1 |
| e5cabdee | `--meetings --seed 615209 --calls 500` | 0 | 0 | 0 |

These were read, as seed:call.

| mechanism | calls | outcome |
| --- | --- | --- |
| [A speaker has never met the root](bugs/speaker-who-never-met-the-root.md) | 882302:3917 | Mended |
| [A guest misses its admission](bugs/admitted-guest-says-it-waits.md) | 730102:3298, 730102:4232; 615207:691 with pages | The first two are mended. In the last, two servers of three keep restarting. The guest has no answer after 8.6 s, yet from 11.2 s takes it that nobody is inside, and dates its wait by the servers again. That is open, and has no test |
| The keeper stores the closing of the door as every member dies. Newcomers rightly wait, but the checker knows only what a member has applied | 481516:9824 | The checker's fault. It was left as it is |
| Audio comes, but too late, on a link that a crowd or a cap has filled. `disconnected` is said only once all of it is a second late | 882301:128, 616, 678 and 826 with pages | Open, and the commonest. Their mean ages were 0.5 to 1.1 s |
| Without TURN, a page behind a symmetric NAT reaches nobody. A page cannot tell that it has no NAT, so such pages are not listed first | 11:167, 368 and 520 with pages | Open. It says `disconnected`. The expected failure is `APageBehindASymmetricNatFindsTheOnlyPageWithoutANat` |
| A page loses its connections while no server can pass on an offer | 11:502, 882301:66 and 905 with pages | Open. It says `disconnected`, and is a second root meanwhile |

A flood of chat from 60 members, which once cost a frame, cost none on seeds 1 to 112 of `BusyChatAtOnce`.

## The search of 0.6.0

The search still exits with 1. At 87c52bc2, 8 of the 8,000 calls of seed 552902 that we played failed. With the changes up to 35997032 in the tree, 4 of 4,500 calls of the fresh seed 7319004 failed, and 4 of 300 with pages on seed 7319005. All were `orphaned`. On the two fresh seeds, the first failure of every call came from a member that lacked a host, or that said `disconnected`.

Our first guess was that the tree would own most of them. It has a part in three of the twelve without pages.

| mechanism | calls | outcome |
| --- | --- | --- |
| Everyone is new or has lost its disk, and the servers have restarted. Each winner reads the log and then stands back for 4.5 s, so that former members go first. That leaves 1.5 s, and rivals go on using up terms | 552902: 5201, 7066 | Open. We first took it for split votes, but every term had a majority |
| A lone server's 4 s, or an election behind uploads on every link | 552902: 9342, 5311 | Open |
| Under the council `members`, all have restarted and the call waits for dead voters. Nobody may send, yet the checker holds the speakers' audio to be owed | 552902:8031, 7319004:7685 | Open |
| A crowd joins a founder on a thin uplink | 552902: 5192, 452 | See the journal on crowds |
| A root behind a symmetric NAT can reach few members, so the tree is deep, or hangs from one thin link | 552902:2644, 7319004:3441 | Open |
| A newcomer behind a symmetric NAT does not find the one open member that came after it | 7319004:8663 | Open, and only partly traced |
| The last member left had a kick waiting against it, and stood only after 6 s. As the host it then called the roll for another 0.9 s | 7319004:8103 | The roll call is mended. The wait before it is not traced |

On another seed, 880113:1246 has a `silent_failure`. The only member admits a visitor 0.2 s before it leaves, and that visitor and a later one go on saying `waiting`. The servers learn of joins but not of admissions, so they keep the visitor at the door, and `waiting` is true. The checker expects an admitted visitor to get in. Neither was changed.

**Two roots.** No call above had two. Neither had 600 small calls that were written to bring together a roam, a sleep, a split and an outage of the lone server behind mixed NATs. But the change to the roll call shifted a story into two roots for 4 s. There a host uploaded its log at 650 kbit/s over an uplink of 200. Datagrams to the servers are charged to the pacer but not held back by it, so they left 2.3 s of debt, and the host sent no member anything. The debt is now bounded. That is another cause than in 88003:2448, which still cannot be reproduced.

**`overbooked`** struck one of 60 calls in which every uplink is capped at once. The relay still offered eight slots 2.5 s after its cap, so the estimate of its uplink was at fault, and not the tree.

## The last searches of 0.6.0

| commit | search | failing calls | of which |
| --- | --- | --- | --- |
| 751e24e7 | `--seed 661401 --calls 10000` | 8 | Six are `orphaned`, 9134 has two roots, and 7408 is a `duplicate`. |
| a14481bf | `--pages --seed 661402 --calls 1000` | 17 | All are `orphaned`, twelve of them with a link full. Call 564 also has two roots. |

The first of them did not end at a14481bf, because [a relay froze](bugs/surplus-parity-freezes-a-relay.md). In 7408 a member's notice of recording was stored as everyone died, and nobody applied it. Its restart then withdrew the notice, as it should, but the checker credits a withdrawal only if it has seen the notice. The other calls were not traced.
