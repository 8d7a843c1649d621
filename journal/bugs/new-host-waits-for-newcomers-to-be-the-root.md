# A new host waits for newcomers to be the root

**Found by** the random search, in 4 of the 16 calls that failed among 22,500.

**Cause.** When every member has restarted, the elected host becomes the root at once only if nobody's join comes before its own. Otherwise it called
the roll, and gave way for 1.5 s to those ahead of it in line. They had just joined too, and so were waiting 1.5 s for a root. After the 4 s for which a lone
server that has restarted holds all ballots, that passed the 6 s.

**Fix.** A host that has never had a feed still asks whether anyone has a root, but gives way to nobody.

**Test.** `ACallOfNewcomers.HasARootSoonAfterItHasAHost`.
