# A snapshot that was never committed erased the last good one

**Found by** reading the code that frees old snapshots, and then a story.

**How it showed.** One of three servers alone held a new snapshot, and the beginning of another from the next host. It erased the first, and the other two then went on without the second. A newcomer who read there got no snapshot. No entry was erased.

**Cause.** A server took the last whole snapshot of its own log for a committed one.

**Fix.** It erases only when a host begins a snapshot behind an item of its own reign, which shows that a quorum has all before it. The bound is fixed at that moment, since the erasing may take a while.

**Test.** `WithholdingAtThree.ASnapshotThatWasNeverCommittedSpendsNoEarlierOne`.

**Cost.** One more snapshot may stay for a while.
