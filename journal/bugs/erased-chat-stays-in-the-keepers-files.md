# Erased chat stayed in the keeper's files

**Found by** reading SQLite's description of its write-ahead log.

**Cause.** `secure_delete` zeroes only the new image of a page. The old ones stay in the database until a checkpoint, which on a quiet server is weeks away, and in the log until they are overwritten.

**Fix.** Within 5 s of an erasure, and at each start, the server folds the log and truncates it.

**Test.** `KeepersFiles.HoldNoErasedTextWhileTheServerRuns`.
