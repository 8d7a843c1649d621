# A full disk left half a JSON line in the output

**Found by** independent testing of the fix for lost output.

**How it showed.** An archiver that was stopped while its file's disk was full left a torn line, and the next run's `ready` was glued
to it. No event was lost.

**Cause.** A write to a full disk takes as many bytes as fit.

**Fix.** If the torn line is still the end of the file, it is cut off, and written whole once there is room.

**Test.** `Output.AFileOnAFullDiskEndsWithAWholeLine`.

**Cost.** A reader that follows the file while the disk is full may see it shrink by part of a line.
