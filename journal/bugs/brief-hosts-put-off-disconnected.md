# Hosts that gave up at once put off `disconnected`

**Found by** [the random search](last-failures-of-the-search.md). Several hosts hand over within a second of each other, and then the majority dies. A member said `disconnected` about 7 s after the last host that had lasted.

**Cause.** Each host brought word that it could acknowledge, and each such word started the 5 s anew, although that host answered nothing.

**Fix.** `Status` notes when a host last served, which means that it lasted a second, or that an event or the answer to a request was applied. Once two hosts have come and gone since then, the 5 s count from that moment.
The checker is unchanged.

Three things keep this from raising false alarms:

- One brief host does not count, since the winner of an election may hand over to the root at once.
- A member without a seat has word of its host only every 2 s, which is too seldom to tell whether it lasts. While the host is the root, its packets show that.
- A transfer that was asked for is an answered request, so a moderator can pass the role around for any length of time.

**Not chosen.** The checker could have left out the time in which the majority is gone. `Roles.LosingTheMajorityDoesNotForgiveHostsThatNeverServed` shows why not: a member could then go 11 s without service and say nothing.

**Limit.** A peer takes half a second to see that its newest host has gone. If only the second brief host ends in the last half second of the 6 s, the word can be late by up to that much. This follows from the rule, and has not been seen.

**Tests.** `BriefHosts` in `tests/stories/last_host_test.cpp`. The first failed without the fix under `members`. Under `servers` it passed already, since the old host stays until its successor is elected,
so the fault takes a working host away and the 6 s begin then.
