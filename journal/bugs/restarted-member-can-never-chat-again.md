# A restarted member's chat was never answered again

**Found by** a test from outside.

**How it showed.** Under `members`, a meeting was ended just as most machines lost power. Members restarted, wrote a line, and joined the next meeting. No later line of theirs was ever answered. In a story, one such line was also stored after it had been refused.

**Cause.** A run that learns that its meeting has ended gives up its waiting requests, and its join tells the ledger to skip their numbers. Here the join was already on its way, so the ledger waited for a number that would never come.

**Fix.** Only numbers that a host may have seen are given up, and the others are used again. A run that came back in an outage offers nothing until it has applied its own join. It gives up its requests once for each end of a meeting.

**Cost.** Such a run's first request waits until it has caught up.

**Test.** `ALineThatIsGivenUpWithItsMeeting.HoldsUpNoLaterLineOfARunThatHadNotJoined`.
