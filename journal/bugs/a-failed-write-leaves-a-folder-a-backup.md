# A failed write left a restored folder marked as a backup

**Found by** a test from outside, which filled the disk for a second after a restore.

**How it showed.** After a clean restart, every call had to be reopened again.

**Cause.** The write that removes the mark was tried once, and its error was dropped.

**Fix.** If it fails, it is part of the next commit, so nothing is confirmed in a folder that still has the mark.

**Cost.** None.

**Test.** `test_a_backup_loses_its_mark_though_the_first_attempt_fails`.
