# A member that restarts in an outage is half a member

**Found by** a test from outside, of long outages.

**How it showed.** It never became the root, so a call whose only relay restarted fell silent. Its orders and lines did nothing. It was shown no more lines of anyone who had written before. It heard nothing if a mute of it waited, or if its clock had been set back.

**Cause.** The tree, the orders and the lines each asked the ledger for a join that cannot be stored. Neighbours remembered what its earlier run had held. A witness could only vouch wholly or not at all. And only the clock ordered two such runs.

**Fix.** `Attendance` says whether this run is present, and `present_run` whether another's is ([the design](../outages.md)). Lines and their receipts are kept by run. A witness can say that a mute waits, which lets the run listen. The folder counts re-entries.

**Cost.** One write at each re-entry.

**Tests.** `InAnOutage.TheOnlyRelayRestarts*`, `.AModeratorWhoHasRestarted*`, `.AMutedGuestRestarts*`, `.AMemberThatRestartsIsShownEveryLine` and `Reentry.TakesHigherGenerationsThoughTheClockWentBack`.
