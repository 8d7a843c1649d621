# Under loss, a host that heard nobody stayed for over 6 s (open in part)

**Found by** a simulated call. A story of six members at 20% loss showed it on 7 seeds of 200.

**Cause.** The host still reaches the keeper, and gives way only to a candidate who has had more support for 1.5 s. Members who hear the host stand, or support another, only once it tells them that it does not hear them.
It slowed down towards silent members, so that word left at about 2.3, 3.4 and 5 s. The ask for support and its answer then each went once.

**Fix.** For the first 5 s of a member's silence, the host writes at least every 400 ms. That left 2 seeds of 400. On a lossy path the ask and its answer now go in copies, which left one.

**Tests.** `UnheardMembers.AreToldSoWithinFiveSecondsThoughThreeWordsAreLost` and `FindSupportThoughALossyPathTakesTheFirstCopyOfEachAsk` each fail without their half of the fix.
`ReplaceTheirHostInTimeInNearlyEveryCall` counts late calls under random loss.

**Cost.** About seven more small datagrams to each member who dies. These calls of the search fail:

| search | before | after |
| --- | --- | --- |
| `--seed 481516 --calls 2000` | 1802, 1812 | 1648, 1802 |
| `--pages --council servers --seed 7 --calls 400` | 130, 215, 391, 396 | 123, 130, 215, 391 |

Neither new failure is its doing. Call 1648 was [a missed admission](admitted-guest-says-it-waits.md), and passes now. In 123 a crowd of pages floods a thin house, and of 300 calls of that scenario, 124 fail with the fix and 124 without it.

About 16 calls of each scenario but `cellular`, on seed 640217, had no violation. A point of timely frames seemed lost in `host-loss-bursts`, but that was chance. Over 140 calls on seed 77120,
they were 95.9% without the fix and 96.0% with it, and timely audio 98.0% both times.

**Left.** A host that loses touch with the keeper meanwhile can be elected again, and its 1.5 s begin anew. `KnownIssue.AHostThatHearsNobodyIsReplacedWithinSixSecondsThroughLoss` plays seeds at 20% loss until one is late, as 3 of 2,400 were.
