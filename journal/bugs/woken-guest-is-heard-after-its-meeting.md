# A woken guest is heard after its meeting

This bug is open.

**Found by** a test from outside, of shared sleeps.

**How it shows.** Three members sleep for 40 s, and wake hearing each other. The server is in reach 1.8 s later. A guest is heard until the next meeting begins at 4.5 s, and a newcomer to that gets two or three packets.

**Cause.** `Freshness` ends its doubt after 1.5 s without a server. A later answer, that nobody has hosted for 30 s, does not begin it again. How the last packets reach the newcomer was not traced.

**Fix.** None was tried.

**Test.** `KnownIssue.AWokenGuestFallsSilentOnceTheServersSayThatItsMeetingIsOver`, which covers the members but not the newcomer.
