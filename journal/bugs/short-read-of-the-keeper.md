# A read of the keeper ended too soon

**Found by** reading the code. Tests of the keeper's client confirmed the short read. The two stalls below were not played out in a whole call.

**Cause.** A read that was no part of an election ended at the tip of whichever server answered, and after two lost requests that may be one that lags.
Both users took it for the whole log. A waiting voter noted that it had read the newest log, and never read again. A host that had joined since the keeper's
last entry built its ledger from the read, found a gap, and sent the keeper nothing for the rest of its term. That host could also be given entries beyond its base.

**Fix.** A read ends only at a tip that no server is known to be ahead of. It could still end before a second server had answered at all, so it now waits for one, unless both are silent. A host's read is of exactly the chain that its certificate names.

**Tests.** `ThreeServers.AReadIsNotEndedByAServerThatLags`, `.AReadDoesNotEndAtANearOneThatLags` and `.AHostReadsExactlyTheLogThatItBuildsOn`, which failed before.
