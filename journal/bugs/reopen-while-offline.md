# A `reopen` that is sent while offline reopens a healthy call

**Found by** a test from outside, of the fixes to reopening.

**How it showed.** It was acknowledged once the network was back, and everyone got a new history.

**Cause.** The check that the server had lost something gave up after 2 s, and went ahead. Under `members` there was none.

**Fix.** It waits 10 s for the server's word, and is refused without it. Under `members` it is refused if the server hears a host.

**Cost.** None.

**Tests.** `AHealthyServer.IsNotReopenedByAModeratorWhoAskedWhileOffline`.
