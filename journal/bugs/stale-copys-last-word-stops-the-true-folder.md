# A stale copy's last word stopped the true folder

**Found by** independent testing of [last words](founder-leaves-as-her-copy-starts.md), which brought it in.

**How it showed.** A founder starts last week's copy by mistake, stops it, and starts the true folder within 5 s. That waited, and advised her to replace it with the copy. 3 runs in 3.

**Cause.** The copy had begun a history that the true folder did not know, and said nothing of the true folder's newest one. That passed for a twin that has gone further.

**Fix.** A last word says where its history began. One that began later, from a history that this folder had already left and no further along it, went on from an old copy and has no say. Histories that meet are ordered in the same way.

**A wrong guess.** That `holds` alone would do. It may be of a third run's history, and a twin that is really newer would then pass for a stale one.

**Test.** `StaleCopy.ThatWentOnAndHasJustLeftDoesNotStopTheFolderThatMetEarlier`.

**Cost.** One byte in each word. What the stale copy wrote remains [a branch of its own](restored-machine-uses-indexes-again.md).

**Still open.** A copy that is started twice names only its own history, and stops the true folder as before (4 of 4). Dismissing every unknown history would also dismiss a twin that is really newer.
The expected failure is `KnownIssueOfLastWords.ABranchThatHasJustBeenReadDoesNotStopTheTrueFolder`.
