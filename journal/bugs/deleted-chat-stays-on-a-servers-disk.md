# Deleted chat stayed on a server's disk

**Found by** a test from outside, of what servers' files hold.

**How it showed.** After a reopening and a refill, a server kept all 300 deleted lines. With no fault at all, pieces of deleted lines stayed in `keeper.db`. A removed call kept its abandoned branches, and a refilled server counted the days of expiry anew.

**Cause.** Erasing followed the present log's parents, and so missed every other branch. SQLite leaves copies of moved rows in the unused middle of a page, which `secure_delete` does not reach. Copies between servers carried no age.

**Fix.** Each item points to the record's item before it in the journal, and erasing follows that. Store 2 is read once to add the pointers. The middle of each leaf page is zeroed on its way to the main file. Copied lines carry their age, and expired text is withheld whether or not it is erased yet.

**Tests.** `Withholding.DeletionReachesTheBranchThatAReopeningAbandoned`, `Removal.ErasesAbandonedBranchesToo`, `WithholdingAtThree.ARefilledServer*`, `Store2.*` and `ManyRows.LeaveNoPieceOnceErased`.

**Cost.** The first start reads and rebuilds the whole file. A file holds at most 893 GB. A refilled server looks through the copied rows hourly until they have expired.
