# A crowd's moves failed when their candidate moved under one of them

**Found by** `test_thirty_peers_ask_for_eight_slots_at_once`, once in 39 runs on a busy machine.

**How it showed.** Thirty members asked for a newcomer's eight slots. Eight were granted one, but only two moved. The other six were refused with "no media came from the new parent before the lease ended".
Nobody was overbooked, and no media was lost.

**Cause.** The newcomer itself moved meanwhile, under one of the eight. That one was holding its label still for its own commit, which could now never pass. The newcomer's label follows its parent's, so it stood
still too, and passed nobody else's until the lease had ended. The run's record does not say whether the newcomer was advised to move, or took its parent for dead. Stories show both.

**Fix.**
- A member counts whoever has a slot for a planned move, with its subtree, as below itself. It follows no advice to go there, gives up such a move that is under way, keeps no standby there, and asks there last in a repair.
- One that has gone below a member all the same refuses that member's commit, and not only its earlier steps. The hold then ends within a round trip.

Refusing the commit alone is not enough: the others have been told by then that there is no room, so a slot stays empty.

**Test.** `CrowdAndAdvice.EverySlotIsTakenAtOnce` failed at 13 of its 18 timings. The two `MovingHub` stories failed too.

**Cost.** An advised move can wait a second longer. A repair whose only seat is below such a member takes the round trip of a hail more.

**One level up.** The same happened where a member *above* the candidate went below the asker, 80 to 180 ms before the crowd asked. Only the asker knows of that so soon.
So a member whose commit is overdue gives up its move if the map has the candidate below one of its own children.
`SinkingHub.ACrowdMovesThoughTheHubsParentGoesBelowOneOfThem` failed at three of its five timings. The others' moves take about a round trip longer.

The first version gave up pressed moves too. In a transfer the map still has the successor at its old place, so one lost commit sent a subtree of 14 phones three levels deeper, with a gap of 900 ms.
That test is `Transfer.AChildWaitsForItsCommitAtASuccessorThatItsMapStillHasBelowIt`.
