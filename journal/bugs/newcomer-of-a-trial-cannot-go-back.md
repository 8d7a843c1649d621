# The mark of a member who first joined in a trial ended the call (open in part)

**Found by** independent testing of upgrades on real processes, 3 of 3 with 0.3.0 and with 0.1.0.

**How it showed.** Someone joins for the first time while the others try this release. All go back, she with an emptied folder, and she leaves last. After the second upgrade her newest folder was "empty or old", and the call never resumed.

**Cause.** [Going back](going-back-leaves-a-mark-that-ends-the-call.md) is told by a folder that reaches further than the one that was upgraded. Her mark had never seen such a folder.

**Fix.** A run whose own join is its member's first notes an empty log as the upgraded one. No earlier release can have written a folder of that member before.

**Rejected.** Doing so for every mark that has seen no upgrade. A member who lost its folder, joined again and then found an old backup would go on from that.

**What is left.** The note reaches the mark with the next entry, so a run that crashes before any has none. Nor has one that got its own join inside a snapshot. Deleting the mark frees those.

**Still open.** So it does for an earlier member who came to the trial with no log. Its folder of 0.3.0 may be one that was lost before the trial, or one that was written after it, and
[their bytes are the same](later-backup-passes-for-going-back.md). Waiting is the safe error. The expected failure is `GoingBackWithAMendedFolder.*`.

**Test.** `GoingBackWithANewcomer.ItsFolderOfTheEarlierReleaseGoesOn`.

**Cost.** Three bytes in the mark.

**Later.** Support for going back to 0.3.0 was removed with its tests, since it served only old programs. A folder that is behind its mark is an old copy, whichever release wrote it, until the mark is deleted.
