# `lh_close` waited for a stalled disk

**Found by** independent testing of the C library with an `fsync` that waits. The kicked program was a known limit.

**How it showed.** `lh_close` took the 15 s of the stall, where 3 s are promised. A kicked program did not exit either.

**Cause.** The session stopped waiting for its last write in time, but its destructor then took the folder's lock and joined the disk's thread. The program hid that
by ending the process at 2.85 s, though only after a leave. A library cannot.

**Fix.** Closing the folder is one more job for the disk's thread. The session waits for it until the deadline, and then lets the thread finish alone. Such a thread
may outlive the event loop, so it posts through a `LoopHandle` that the session closes.

**Tests.** `StalledDisk.IsNotWaitedForAndItsFolderIsFreeOnceItAnswers`, and `test_a_kicked_peer_does_not_wait_for_a_hung_disk`.

**Cost.** Until the disk answers, opening that folder again says that it is in use.
