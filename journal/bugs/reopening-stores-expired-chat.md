# A reopening stores expired chat again (open)

**Found by** a test from outside, of restores.

**How it shows.** A server with `--keep-chat-days` loses its disk. The reopener sends it every line that she holds, and it serves them for a whole new period.

**Cause.** The server dates a line by when it stored it, and lost those dates with its disk.

**Not built.** The reopener could leave out what its own clock and the server's both call expired. But a line's date is its host's, so one host with a slow clock would then have fresh chat erased.

**Test.** `KnownIssue.AReopeningStoresNoExpiredChatAgain`, an expected failure.
