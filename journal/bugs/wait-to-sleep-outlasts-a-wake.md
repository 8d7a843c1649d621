# `about_to_sleep` waited on after the sleep had been taken back

**Found by** reading, and then shown by the test.

**How it showed.** Nobody can take over, so `about_to_sleep` waits. Another thread calls `network_changed`, and the first waits out its whole timeout, which may be endless.

**Cause.** The session stopped looking for readiness, and told nobody. A wake that it noticed by itself did the same.

**Fix.** It tells its listener, and the call returns false.

**Test.** `Library.AWaitToSleepEndsWhenAnotherThreadTakesItBack`, which waited its 30 s before.

**Cost.** None.
