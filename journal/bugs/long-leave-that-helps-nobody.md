# A leave waits 20 s for nothing, and not long enough on slow disks

**Found** by review of [the fix for leaves on long paths](leaves-on-long-paths-strand-the-rest.md) against the promise of 3 s, and by independent testing of that fix.

**How it showed.** A member with no seat, whose leave waited behind a line that it could not apply, took 20 s to end, and no leave was logged. Yet three members whose syncs took 600 ms left
after 3 to 8 s, and the last had no host. A leaver was also heard for as long as it waited.

**Cause.** The host decided who waited, by whether it could commit. That kept every leaver that answered, needed or not and whether or not anything moved. And it let go as soon as one commit took a second.

**Fix.** The host says only that somebody stays. The leaver judges the rest: it waits while it has a seat, hears someone, and sees a step of the hand-over every few seconds. Its media stops at once.

Members without a seat had been kept so that their leaves were logged. Now a leaver whose time is up gives its numbered leave to everyone, and whoever leads admits it.

**What failed.** Releasing those members without that left leaves unlogged in 75 of 300 runs. Taking "nobody stays" from a leader that did not host yet stranded the last of six, who had no seat and so had not been asked.

**Tests.** `SlowLeavers`, `PromptLeave` and `LongLeave` in `tests/stories/leaving_together_test.cpp`. In every story, `LeaveWatch` fails a leave of over 3 s unless the leaver had a seat and seats moved, and any of over 21 s.

**Cost.** A voter still passes 3 s while its seat moves: a host of two from about 700 ms of round trip or 500 ms a sync. One datagram to each member from a leaver whose time is up.

**Left.** Five of six who leave at once need more than the 20 s when syncs take a second and round trips 700 ms or more. The last then waits for them. In the test's story the last leaver's time is up 1.7 s before it could have stored the loss of its seat.
The steps cannot overlap: any two councils in force must share a majority, and the one who stays may not acknowledge alone while the other's disk could still [resume their pair](../second-copy.md).
Each step takes a sync and a round trip, so any bound on a leave is too short for some disks and paths. To save a step would only move that limit, and was not tried.
