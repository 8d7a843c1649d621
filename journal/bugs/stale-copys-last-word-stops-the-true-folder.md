# A stale copy's last word stopped the true folder (open in part)

**Found by** independent testing of [last words](founder-leaves-as-her-copy-starts.md), which brought it in.

**How it showed.** A founder starts last week's copy by mistake, stops it, and starts the true folder within 5 s. That waited, and advised her to replace it with the copy. 3 runs in 3.

**Cause.** The copy had begun a history that the true folder did not know, and said nothing of the true folder's newest one. That passed for a twin that has gone further.

**Fix.** A last word names the histories that led to its own, as many as fit. A branch that went on without something that this folder has shared, and that would give way if the two met, has no say.

**Wrong guesses.** That one history would do: a copy that was started twice then named only its own, and stopped the true folder as before (4 of 4). And that `holds` alone would do. It may be of a third run's history, and a twin that is really newer would then pass for a stale one.

**Tests.** `StaleCopy.ThatWentOnAndHasJustLeftDoesNotStopTheFolderThatMetEarlier`, and `LastWordOfABranch.*`, which was an expected failure. `LastWordOfALaterMeeting.*` holds the other side.

**Cost.** Up to 65 bytes more in a last word. What the stale copy wrote remains [a branch of its own](restored-machine-uses-indexes-again.md).

**Still open.** A word must fit in a veil, so it has room for about five histories. A stale copy that has been started more often still makes the true folder wait, if that starts within 5 s of its end. A restart frees it.
Dismissing every unknown branch would also dismiss a twin that is really newer. The expected failure is `BranchThatMetOften.NorDoesOneThatMetTwentyTimes`.

This ended when [the keeper was seated among members](../keepers-seat.md).
