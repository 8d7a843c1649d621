# A full disk left half a JSON line in the output

**Found by** independent testing of the fix for lost output.

**How it showed.** An archiver that was stopped while its file's disk was full left a torn line, and the next run's `ready` was glued
to it. No event was lost.

**Cause.** A write to a full disk takes as many bytes as fit.

**Fix.** Room in a file is reserved with `fallocate` before each write, so lines are written whole or not at all. A file system that
cannot reserve behaves as before.

**What failed.** The first fix cut the torn line off again. Each retry did so anew, and `tail -f` starts over whenever a file shrinks:
a second round of testing saw a bot read one line 41 times in 10 s. That was worse than the torn line.

**Test.** `test_a_file_on_a_full_disk_holds_whole_lines_and_never_shrinks`, on a real full disk.

**Cost.** One more system call for each batch of lines, and two if it goes to a file.
