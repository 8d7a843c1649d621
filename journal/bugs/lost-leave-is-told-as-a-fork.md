# The last to leave is told of a fork, though only its leave was lost (open)

**Found by** a test from outside, of restores.

**How it shows.** A guest leaves last, the server loses the call, and the moderator reopens it without him. He then exits as forked, once. His next start joins.

**Cause.** His log does have committed entries that the new history lacks: a change of host, and his own leave.

**Not built.** He could drop such a tail and go on. But nothing may replace a committed entry within a run, and each check for a fork rests on that.

**Test.** `KnownIssue.TheLastToLeaveGetsInThoughAReopeningLostItsLeave`, an expected failure.
