# Two short runs make an idle call look fresh

**Found by** a test from outside, of upgrades.

**How it shows.** `idle_days` falls from 200 to 0. The call is only removed later than it might be.

**Cause.** A record's head is saved a minute after its last use, or after a start. Rows that a start replays take the time at which the run before ended, which is too late if that run only replayed them too.

**Fix.** A start after a stop of an hour or more saves the replayed heads with its first commit.

**Cost.** That commit has a head for each call of the last minute before the stop.

**Test.** `WrongDate.TwoEarlyStopsLeaveACallAsIdleAsItWas`.
