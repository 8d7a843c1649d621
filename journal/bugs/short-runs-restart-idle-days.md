# Two short runs make an idle call look fresh (open)

**Found by** a test from outside, of upgrades.

**How it shows.** `idle_days` falls from 200 to 0. The call is only removed later than it might be.

**Cause.** A record's head is saved a minute after its last use, or after a start. Rows that a start replays take the time at which the run before ended, which is too late if that run only replayed them too. No fix was tried.

**Test.** `WrongDate.KnownIssueTwoEarlyStopsLeaveACallAsIdleAsItWas`.
