# A host's marks went to a deleted file

**Found by** independent testing of the last changes to the mark.

**How it showed.** The folder of marks was deleted under a lone host, which went on to acknowledge a line. Its state folder was later restored
from an earlier copy, and the next run gave that line's index to another. Neither run warned.

**Cause.** An earlier fix kept the mark's file open, so that deleting it would not fail every write. The writes then succeeded on a file that no later run could find.

**Fix.** `MarkFile::write` makes the file again if it is missing. If it cannot, the call goes on and the next write tries again; that case gives no warning.
Marks that are deleted after the last write cannot be helped.

**What failed.** The first fix looked only at the size of the file at that path, so a copy that was put in its place passed for it. It now
compares device and inode.

**Test.** `test_a_mark_that_is_deleted_under_a_host_is_made_again`. Without the fix the old copy never says that it is old.

**Cost.** Two `stat` calls beside each sync of the mark.
