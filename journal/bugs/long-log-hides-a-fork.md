# A member with many later events is never told of the fork

**Found by** a test from outside, of restores.

**How it showed.** A reopening lacked 360 kB of his chat. While the meeting ran, he said only that he could not reach its host.

**Cause.** By reading: his snapshot lay beyond the fork, and nothing before a snapshot could be compared. The keeper's log ended before his, so reading it gave no entry to contradict.

**Fix.** [Tags](fork-within-one-term.md) reach back beyond a snapshot. A later history that ends before what is committed here is proof too.

**Cost.** None.

**Test.** `AMemberWhoseSnapshotLiesBeyondTheFork.IsToldOfItWhileTheMeetingRuns`.
