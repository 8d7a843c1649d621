# A reader that crashes never gets what its socket held

**Found by** a test from outside, of programs that use the JSON lines.

**How it showed.** With a socket pair as stdout, as Node.js has, up to 51 events were in neither run's output.

**Cause.** The folder was compacted up to 128 kB before what had been handed to the system. That covers a pipe of 64 kB, but a socket holds over 200 kB.

**Fix.** An event counts as taken only once the system says that the pipe or socket no longer holds it. A socket whose reader has closed it looks empty, so that is ruled out after each look. The 128 kB are now all for the reader's own buffer.

**Test.** `Output.AMarkPassesOnlyOnceTheReaderHasTakenItsText`.

**Cost.** Three system calls for each write of up to 4 kB, on the output's own thread.
