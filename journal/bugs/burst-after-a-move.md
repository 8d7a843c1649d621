# A burst of loss just after a move cost more than 300 ms (open in part)

**Found by** the outside judge on real processes, with a gap of 736 ms. It was then told to skip episodes with bursts, and a review of eased tests found that.

**How it showed.** A member moves, and a burst takes 400 ms of the new parent's feed. It waits all of that out, though the old parent still keeps its slot and has the audio.

**Cause.** A swap ends the standby, and the next takes a round trip or two. Without one, a parent that is heard but has no feed gets 800 ms. And where bursts are
common the silence limit is 500 ms, which is right for a parent's death but not for a move's promise.

**Fix.** A feed that stops within the 500 ms of the drain has only as long as leaves the old parent time to answer. Asking commits to nothing, so the move stands if the new feed returns first.

**The judge.** A real call cannot be played twice, so the test network now records each link's bursts. A gap is excused only for the time in which they blocked the way that the audio
would have taken in the tree of 500 ms before. Two shaped calls had gaps of up to 423 ms, and all were explained in that way.

**Left.** A burst at a new root, just after a transfer. Its children cannot go back to an older epoch, and the old root takes the call back only from the dead:
`ATransferRollsBackWhenABurstOfLossStarvesTheNewRoot`.

**Tried for that, and not kept.** The old root hailed its successor every 25 ms until it had a parent itself. After 140 ms or more with no answer it took a higher epoch, and the children came back to their draining slots.
That story's gap fell from 420 to 238 ms, though the request was acknowledged and then undone. But nobody knows at 140 ms how long a burst will last, and most end before the rollback does. In 400 calls with one transfer each:

| links | transfers called off | gap's p99 in ms | changes of root a call-hour |
| --- | --- | --- | --- |
| 10% loss in bursts of 60 ms | 0 to 153 | 598 to 565 | 518 to 708 |
| 3% in bursts of 200 ms | 6 to 53 | 1,098 to 1,081 | 672 to 728 |
| six stalls a minute | 8 to 29 | 860 to 860 | 748 to 773 |

**Tests.** `ABurstAfterAMove`, whose gaps were 420 to 480 ms, and `test_a_burst_explains_only_what_would_have_been_lost_without_the_handoff`.

**Cost.** In 400 calls at 15% loss in bursts of 60 ms, 174 of 8,400 planned attempts were rolled back, where 46 had been. The gap's p99.9 around a move fell from 803 to 680 ms.
