# Ushers: what a newcomer in a crowd must open

[fewer-connections.md](fewer-connections.md) left crowds of tabs with hundreds of orphans. All figures are simulated, with TURN in five regions.

## The least, and what was done

A newcomer needs one connection, to a member that is fed and has a slot. Over it go one knock, one answer and one request for the slot. Two more connections are a fair hedge.

A temporary probe counted every dial by its cause, and every message by its kind. In a call of 150 (`top-of-the-hour --seed 7103 --call of-150:0`), each newcomer took part in about twenty connections, and most were with other newcomers. It asked two servers every 250 ms, and each answer set up to five members dialling.

Those connections were the harm. Their checks alone came to 10 to 18 Mbit/s over the call, and their greetings and tickets crossed the root. A phone that founded a call of 59 had a processor 500 ms behind for five seconds. Earlier trials had limited the dials at one end only, so the other end went on dialling.

[network.md](../docs/network.md#crowds) describes the design that replaced this.

## Each step

Each row has the changes above it. A cell is one call, and gives `orphaned` and then joins in ms at the median and p99. One call tells only large effects. Changes in one row were not run alone.

| | 150 join a call of ten (7103, `of-150:0`) | 59 start a call (`real-calls` 31873, `large:2`) |
| --- | --- | --- |
| Before | 0; 2,130 / 4,096 | 27; 2,589 / 8,480 |
| Notes tell newcomers from ushers, newcomers rest, and ushers take turns | 1; 2,130 / 5,702 | 17; 3,572 / 6,556 |
| Dials are metered, tickets go by a server, and ushers are asked before the root | 0; 2,130 / 4,129 | 2; 3,047 / 6,187 |
| A crowd routes along the tree, and a newcomer no longer dials the host | 0; 2,048 / 3,277 | 2; 2,884 / 6,441 |
| 8 and 16 dials at once, and those who have waited come first | | 2; 2,982 / 6,204 |
| Probes tell of the crowd, unfed newcomers usher, and ushers draw lots | | 0; 2,163 / 3,220 |

We took three things away again, one at a time, in the call of 59. Without the preference for those who have waited it had 4 orphans in place of 2. Without unfed ushers its joins took 2,687 / 5,364, and without lots 2,081 / 4,345.

Sending the knock by way of the usher, with lots only under a backlog, took two calls of 150 from 2,064 / 3,015 and 2,130 / 3,178 to 1,950 / 2,523 and 2,032 / 3,064. It did nothing for calls of 60.

## What went wrong on the way

- **Ordinary calls got slower.** We had assumed that two newcomers have nothing to give each other. But a founder has about three slots, and the fourth newcomer needs a link to one of the first three. Joins in 80 calls of `real-calls` went from 1,982 / 3,146 to 2,163 / 4,096. So newcomers call each other while the call has under three anchors. In 25 calls, the slowest join of each averaged 2,931 ms with a limit of 4 such calls, 2,968 with 7, 2,771 with 10 and 2,765 with 13. It had been 2,714.
- **The first to get in did not know of the crowd.** They began a full mesh, and had no dials left for ushering.
- **A newcomer took the log that it read for a crowd,** since the roster grew by dozens at once. That had been harmless until a crowd changed the routes.
- **A newcomer whose ushers were full waited for seconds,** since its way to the root led through them. It now asks the rendezvous again.
- **Ushers pushed both roots of a split call off the list,** and members ignored ushers. That is our reading of call 796 of the search's seed 552901, which passed after the change. It has no story.

## Turns to dial a hub

Commit 47109a47 had members take turns to dial a phone that becomes a hub. The story `APhoneThatBecomesTheRoot` passes with those turns alone, and with the meter alone. With neither, its audio is 346 ms old. We kept the meter, since the hub knows its own load.

## The host's death

The gap's tail in a crowd is audio that comes late, and not audio that stops. We found three causes in calls of 150 and 300 on seed 8801. The changes for them apply to calls of over 80, and have no stories, since such a call takes too long.

| change | 300: median / p99 in ms | 150 (`of-150:0`) |
| --- | --- | --- |
| None | 1,212 / 4,850 | 240 / 1,327 |
| Slots near the root are left to large subtrees, and the backup is chosen more for room | 860 / 3,047 | 205 / 512 |
| Leaves wait 1.5 s longer to climb, and the root does not hand over to a member whose slots are full | 252 / 1,950 | 154 / 365 |

Before, every late member asked for the same slots at the new root. That was 2.5 Mbit/s of relayed asks, and the refusals took a quarter of its uplink.

The target of 400 ms is still missed. A backup that has been an usher has children of its own, so the dead root's children end up two or three hops deeper. The planner needs about 2.5 s for each round of moves among pages, and two rounds to change a slot's holder. We tried keeping the backup free from 30 members on, with more weight on its room. Four calls of 60 went from 368, 2,323, 981 and 316 ms to 256, 1,350, 1,392 and 420, so that was not kept. A backup that trades its small subtrees for the root's large ones has not been tried.

The p99 of joins is near 3 s on every seed. The slowest had either been turned away by three ushers at once, or had waited over a second for the host.

## The search with pages

Seed 552901 failed in 15 of 1,000 calls at 87c52bc2. In eight, the first violation came within 8 s of the start, mostly with a thin link full. With all but the last of these changes, and others' changes of the same hours, ten fail.

| cause | calls |
| --- | --- |
| A page changes its address while no server can pass on a ticket | 345, 564 |
| The root, or a member, has a full link of 0.8 to 3.6 Mbit/s | 32, 435, 616 |
| Uploads of 5 Mbit/s fill the processor of a phone that is the root | 887 |
| Without TURN, the parts of a call cannot reach each other | 22, 796 |
| A guest says `waiting` for seconds after its admission | 750 |
| A gap around a partition, which was not traced | 348 |

For 887 we made a crowd's cameras wait for an order, and for 616 we metered the dials of thin programs too. Both calls still fail, and neither change was measured alone.

With the last change, two of the first 350 calls of seed 940217 fail: 216 and 247. In both, a thin house is full while a crowd starts the call.

## The thin house

`AThinHouseHearsALargeCallAsSoonAsASmallOne` is a call of programs, which link to everyone. We tried making their links wait for demand from 14 members on, as a page's do. The house then heard 0.23 of the audio in time, and the test asks for 0.7, so it was not kept. What is left is probably the cards, the log, the maps and the trains, which [each housemate fetches for itself](bugs/probes-keep-a-thin-house-flooded.md).

## Ordinary calls

These are 80 calls of `real-calls` on each seed. The later program also has others' changes to media and to the tree.

| | 4411 before | after | 26641 before | after |
| --- | --- | --- | --- | --- |
| Joins | 1,982 / 3,146 | 1,933 / 3,211 | 1,999 / 3,342 | 1,933 / 3,473 |
| The host's death | 139 / 356 | 145 / 340 | 133 / 365 | 141 / 287 |
| A transfer | 92 / 291 | 90 / 238 | 89 / 217 | 86 / 295 |
| A fade | 166 / 909 | 178 / 1,098 | 166 / 909 | 162 / 1,098 |

Seed 4411 was used for tuning. On 26641 the talker went from 555 to 544 kbit/s, and `tiles_seen` from 0.913 to 0.904. The fade's longer tail was not traced.
