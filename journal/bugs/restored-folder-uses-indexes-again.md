# A host of one or two resumed from a restored folder, and used indexes again

**Found by** the project's own model, and admitted in its documents.

**How it showed.** A founder's folder is copied. Others join, and lines are acknowledged. The copy is put back, and with the others away the
founder goes on from it, giving those indexes to new events.

**Cause.** The only voter needs nobody's vote, so nobody can refuse it. Everything that could have told it was in the folder.

**Fix.** A host of one or two voters also writes each log end to a mark outside the folder, keyed by call and identity. The mark is written after
the folder and before the write counts, so it is never ahead of an intact folder, and never behind an acknowledgement. A folder that ends before
its mark does not stand, and says that it is old. Larger councils need no mark, since a good disk refuses there.

The first plan was that such a member should not *count* either. That would stop a pair for ever whose companion had once been the founder and came back empty, and
a trio likewise: nobody can catch up without a host. One bad disk is already allowed for, so a known one counts as that one.

Independent testing then found three faults in the mark itself. It was not read where it could not be written, so a read-only home let the old copy through; it is now read first.
Its folder was synced by name at the first write, so deleting that folder failed every later write; that is now done when the file is made
(`test_deleting_the_marks_does_not_stop_a_running_call`). And the mark of a branch that had been given up stayed ahead for ever, so its owner could never
stand again; it is now lowered once the call has let that member in (`TwoLiveCalls`).

**What is left:** [a restored machine](restored-machine-uses-indexes-again.md).

**Tests.** `test_an_old_folder_is_told_by_the_mark_outside_it` on real processes, `OldDisk.AFolderAloneIsSeenToBeOldAndTheTrueOneGoesOn`, and 500 seeds of random
faults that also strike a lone voter's folder. The checker catches the planted `old-folder-passes`.

**Cost.** One more sync for each write of a host of one or two, and a file of 64 bytes for each call joined. A last host whose folder is lost cannot go on from a backup.
