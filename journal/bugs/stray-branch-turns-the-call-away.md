# A stray branch of release 0.3 that meets first turns the call's members away (open)

**Found by** our own reading of a fix, [the one for folders of release 0.3](upgraded-folders-break-the-new-rule.md).

**How it shows.** Under 0.3, meetings went on without whoever had left last, and so forked the call. After the upgrade that member comes first, and one
more joins it. Members of the branch that held the later meetings are then stopped with "the call has forked" when they meet one of the two. That lasts until their own branch has
held a meeting again. No folder is changed.

**Cause.** The branches have different events at the same indexes, so they cannot be merged. [The one where people met last](fork-stops-members-of-both-branches.md) goes on.

**Why no rule can mend it.** Take the last leaver's branch L, and a branch M on which two others met later under 0.3. A meeting is under way on L, and a member of M arrives.

| story | what its users want |
| --- | --- |
| M held the real meetings, and L's is two strays who came early | L stops |
| L's is the real meeting, and M was two people who once looked in on the wrong day | M's member stops |

The folders and the messages are the same in both, so any rule is wrong in one. Letting both go on would give one index to two events, and moving either side to the other's
log would drop what it acknowledged. We keep the meeting that is under way: the other error ends a meeting for everyone in it, each time that one old folder turns up.

**What failed.** Letting the later history stay ended the real meeting in the second story. We also weighed counting only a branch on which something was said. It only
moves the line, since many real meetings have no chat, and a look-in may ask "anyone here?".

It was tried once more, by the last history that 0.3 began alone, so that no meeting since the upgrade counts. The meeting under way then stopped for the latecomer in both stories. In the first, the latecomer
still did not get in, since its own branch waits for its companion. Both tests failed, and it was undone.

**Test.** `test_a_stray_branch_that_meets_first_turns_nobody_away`, an expected failure. `test_a_brief_visit_that_began_a_later_history_stops_nobody` tells the second
story with the same folders, and expects the latecomer to stop.

This ended when [the keeper was seated among members](../keepers-seat.md).
