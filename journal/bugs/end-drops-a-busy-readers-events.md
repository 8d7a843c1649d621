# An end or a kick drops what waits for a busy reader

**Found by** a test from outside, of programs that use the JSON lines.

**How it showed.** An archiver that was busy for 6 s at `end` got 175 of 300 lines, and the exit code 0.

**Cause.** Every exit gave the reader 3 s, though only a leave that was asked for promises that time.

**Fix.** After any other end, the process stays until the reader has everything or has gone. A signal or `leave` still ends it within 3 s. A reader that goes first makes the exit code 1, unless the peer was kicked.

**Test.** `test_a_busy_reader_gets_everything_after_an_end_or_a_kick`. The test of a kicked peer with a stuck reader had asserted the bug, and now tells the peer to leave.

**Cost.** A program that never reads stdout, and only waits for the exit, now waits for good once the pipe is full.
