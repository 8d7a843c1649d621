# Handing over to a distant member

The transfer measured here, which moved the children before the role, has since been replaced
([one-planner.md](one-planner.md)).

## The problem
`handoff.toml` has round trips of at most 80 ms between regions. With 120 to 220 ms, and 10 to 40
inside a region, the p99 gap of a planned change of host was 299 ms. The old host, and a child that
only reserves its slot, wait for the release to cross and for media to come back. We had written that
down as a limit of physics. It is only a step in delay, and steps can be eased.

## Options
Calls of 600 with a gap of 300 ms or more, seed 41. Rows add to the kept ones above them.

| option | transfer | leave | p99 of the transfer, ms | kept |
| --- | --- | --- | --- | --- |
| at the start | 31 | 9 | 295 | |
| Among equal uplinks, choose a near successor | 10 | 2 | 258 | yes |
| Let children take the detour with less slack | 9 | 3 | 246 | no |
| The old host falls behind its speakers before it releases | 15 | 3 | 258 | no |
| The old host eases only what its own application hears | 4 | 2 | 244 | yes |
| A child that reserves eases whatever it would wait beyond 150 ms | 2 | 1 | 231 | yes |
| The same beyond 120 ms | 4 | 0 | 223 | no |

**Falling behind at the source was a wrong guess.** It promised to ease the whole call with one
mechanism. But the old host may send nothing after its release, so what it still held was simply not
sent, and the wait was as long as before. Only a receiver can play on through the gap.

Easing more eagerly spends slack that the next speaker may need: beyond 120 ms one call had 801 ms.

## Trees that cross twice
That left large calls near 400 ms before any handoff, which a new host pushed over for many seconds.
On a fresh seed, 11 and 10 calls of 1,600 failed, against 86 and 57 at the start. Measuring the distance
between regions from mean round trips, and choosing the successor by the tree that it would leave, each
left 11 and 8. We guessed that the cure was measured delays in the map. It was not: the traces showed
a host in a region of its own, since "near" meant near the last host, wherever that was.

Calls of 3,200 with a gap of 300 ms or more, seed 41:

| option | transfer | leave | p99 of the transfer, ms | p99 of all delay, ms |
| --- | --- | --- | --- | --- |
| at the start | 17 | 17 | 233 | 282 |
| Prefer the region where most live, gently | 28 | 15 | 243 | 270 |
| The same, steeply | 18 | 14 | 212 | 253 |
| And a lease that outlasts the election | 9 | 3 | 184 | 251 |

Letting that preference also decide when a host is outclassed gave 2 or 3 calls fewer, but 8% more
changes of host in `phones.toml`, where access links pass for distance. It only picks among rivals.

The last long gaps were successors that were full of their own leaves, so that the old host's relays
went below a leaf abroad. Counting a full member's merit as a quarter removed all four in 10,000 calls
(seed 53); a half left two.

## The lease ran out
Choosing a central host made far handovers common, and their gaps were 80 ms longer than our model of
them. The model assumed that the old host sends until the new one's first heartbeat. But the ballot
ends its renewals, and its lease had 150 ms left where the election took a round trip of 220. It fell
silent early, and the successor still waited for the release.

| option | verdict |
| --- | --- |
| Send the release unasked when the lease lapses | Lost if it arrives before the election is won, and no help while far voters are awaited |
| Take the old host's vote as the end of its lease | Its vote often comes after the majority's, and it adds a rule to the fence |
| Ask for a longer lease while a transfer is prepared | Kept. No new rule and no new message. A host that dies just then is replaced up to 400 ms later |

No scheme closes the last one-way trip without clocks that agree.

## What is left
In those 10,000 calls, the 12 remaining samples of 300 ms or more each belonged to a member that had
just stopped speaking ([calls-of-phones.md](calls-of-phones.md#what-is-left)). After later changes
the same seed had 19, and one of them was late audio, for 766 ms.

Review found the first version of the longer lease too generous: it followed the slowest voter, up to
1.8 s. It now follows the nearest majority, up to 400 ms.

A central host is less often in a small region that fails, so an outage affects fewer peers: 1,884
against 2,006 at a tenth of the size. As many are cut off, 28, so their share rose past its target of 2%.
