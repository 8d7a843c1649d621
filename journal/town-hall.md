# A town hall of 500

[few-links.md](few-links.md) left a call of 500 that ran only in the simulator and missed most of its targets, and a tab could not host
a call of over 100. [network.md](../docs/network.md#large-calls) has today's design.

We put a temporary probe in the simulator's development build. It counted the bytes that each role sent, by kind of message, and sampled the root's stack.
A call takes eight minutes of CPU, so nearly every figure here is of **one call**, `bench/town-hall.toml --call hall:1`, and the changes were tuned on it.

## The floor

The root hears 500 reports a second. A heartbeat to everyone every 2.4 s is 210 datagrams and 180 kbit/s. Reports to six speakers take 140, and the map and
keepalives about 120. So this design cannot go far below 450 kbit/s. A root of eight children also sends 35 Mbit/s of media in 5,000 datagrams a second, which is now most of its CPU.
Going lower needs relays that gather their subtree's reports and answers. That was not built.

## What was wrong, in the order in which it was found

| finding | change | what it gained |
| --- | --- | --- |
| 81% of the root's time was the log's roles, which ran after every reply and looked at every member | They run every 15 ms, and members are indexed by id | With the next row, from 55% of a core to 15%, with the probe and the simulator's hooks |
| The host told everyone of every event, five times over, since that fitted in a tenth of a fibre uplink | Only the tree carries events | 1,300 kbit/s became 50. When everyone says a line, 29,000 became 1,150 |
| Every newcomer has a link to the anchors, and their trains filled one's downlink of 100 Mbit/s | No trains to anchors | With the next row, no member was `orphaned` |
| Up to 64 members took themselves for the third hub, since each knew different cards | Only a successor of the host can be that | 3 at most |
| Newcomers with no NAT took themselves for the only door, and pushed the host off the rendezvous's list of three | Nobody is an anchor of a large call before it knows most members, and the root registers again while a crowd comes | The median first knock reached the host after 0.25 s, not 0.7 to 0.9 |
| Newcomers all asked the same few members for a seat | The root names each one's parent, and counts the seats that it has promised | Nothing by itself. With the row above, the median join took 0.55 s |
| Port hunts took 1,700 of the 2,000 mappings of the host's NAT, so nobody after the 300th got a direct link | Hunts leave room for every member | Join p99 from 5.9 s to 1.5 |
| A transfer left the tree eight deep. Most advice failed, since the child lacked the new parent's card | Advice brings the card. A round weighs four or five times the members with one count of promotions, and heavy, late subtrees first | The median delay fell from 178 ms to 126, and the gap at the host's death from 279 to 162 |

We first guessed that joins were slow because the host paces its greetings, and then that the rendezvous limits introductions. Timing each step of each join showed both to be wrong.

| | before | after | target |
| --- | --- | --- | --- |
| Join, p50 / p99 | 1.9 / 3.5 s | 0.55 / 1.4 s | 2 s |
| Audio gap p99 at the host's death | 504 ms | 162 ms | 220 |
| Control at a leaf, mean | 59 kbit/s | 56 | 60 |
| Control at the root: the calmest 2 s; the median; the mean with all events | 1,050; 2,900; 5,300 | 690; 1,100; 1,440 | 700 |
| The root's longest step: between events; in the transfer | 5 to 30; 34 ms, on a busy machine | 4 to 10; 12 | 10 |
| `orphaned` | 10 | 0 | 0 |

The gap moved between 160 and 279 ms over four versions, so one call does not settle it. A fresh one (`--seed 7719 --call hall:0`) had a gap of 166 ms, a join p99 of 1.6 s, and no violation.

## Real processes and pages

`make bench-town-hall` ran on a quiet machine of 32 cores, on loopback with no loss and one speaker at 300 kbit/s. In two runs of 500 processes, join p99 was 1.5 and 1.7 s.
The host took 5.7% and 6.2% of a core, and the median member 1%. After the host was killed, the longest audio gap of 37 listeners was 80 and 69 ms, and all knew the next host within 0.22 s.
The 501st was told "the call is full".

Sixteen Chromium pages and three programs lost two hosts with gaps of 136 and 133 ms, as heard by two of the programs. Leaves held 6 to 10 connections. With a full mesh the gaps were 89 and 131 ms.
Eighteen pages on a shared machine with a load of 120 went through 90 terms in four minutes and never settled. We did not try a full mesh under that load.

## A hall of tabs

| option | verdict |
| --- | --- |
| Prefer a native member as the host | Not built. Most calls have none |
| Some twenty gateways, each linked to the hubs and to forty members | Not built. It needs an agreed list, and forty connections are dear for a tab |
| Route by the root's map | Not built. The map is late just after a repair, and lacks newcomers |
| Up the tree by default, and back the way that the receiver's datagrams came | Chosen, for calls of over 80 that have pages. Programs alone keep the hubs, which cost less traffic |

The first version learned the way back from the tag of a sealed datagram. That needs the sender's card, which takes 15 s to arrive in a crowd, so the sender's id now travels with it.

When 500 tabs joined within 5 s, the probes that open their links all crossed the root and filled its 15 Mbit/s. A newcomer was then elected in the host's place, and 591 times a member said `disconnected`.
Fewer probes, a longer wait for a seat and asking the rendezvous again did not end that. Limiting others' control to a quarter of a relay's uplink did.
One such call, with a third of phones and a single small camera, then had joins of 2.5 / 5.0 s, a gap p99 of 311 ms at the host's death, and two members `orphaned` while joining. Its root held
40 to 70 connections in an earlier version, and sent about 2,000 kbit/s of control. A hall of tabs with the scenario's full video has not been run.

## Video in calls of 14 to 60 pages

These are three runs of 150 calls of `scenarios/pages.toml`, with seeds 9001 to 9003. Cells are p99 in ms.

| | video in the first window | audio at the host's death | its median |
| --- | --- | --- | --- |
| Full mesh | 352, 340, 348 | 213, 186, 184 | 84, 84, 92 |
| Few links | 410, 487, 647 | 213, 205, 203 | 86, 88, 94 |

A new hop took its expected loss from all contacts, those never heard included. With that mended the median is 2 to 4 ms worse, where it was 10. Video's tail is still worse, and is not traced.
The first window is not calm, as we had thought: it includes the transfer at 3 s, whose own p99 is nearly the same. Giving a successor that is no hub 600 ms more
to be connected to changed that p99 from 311 to 307 ms in 90 shortened calls, and was dropped.
