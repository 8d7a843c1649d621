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

In 1648 a link is full, and a guest from the lobby says only `waiting` and `joining`, as in the known issue of a missed admission. Neither it nor 123 was traced to its cause.

About 16 calls of each scenario but `cellular`, on seed 640217, had no violation. Timely frames moved most in `host-loss-bursts`, from 95.7% to 94.7%, and timely audio in `all-phones`, from 99.08% to 98.85%.
So few calls cannot tell that from chance.

**Left.** A host that loses touch with the keeper meanwhile can be elected again, and its 1.5 s begin anew. `KnownIssue.AHostThatHearsNobodyIsReplacedWithinSixSecondsThroughLoss` plays at 40% loss, so that it always fails.
