# The last to leave is told of a fork, though only its leave was lost

**Found by** a test from outside, of restores.

**How it shows.** A guest leaves last, the server loses the call, and the moderator reopens it without him. He then exits as forked, once. His next start joins.

**Cause.** His log does have committed entries that the new history lacks: a change of host, and his own leave.

**Fix.** A run that has not applied such a tail drops it, once it has seen that a later history shares all before it. [The journal](../reopening-without-guesses.md#a-tail-of-leaves) has why.

**Test.** `TheLastToLeave.GetsInThoughAReopeningLostOnlyLeaves`.
