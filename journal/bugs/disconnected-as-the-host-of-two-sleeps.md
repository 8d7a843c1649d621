# `disconnected` as the host of two goes to sleep on slow disks

**Found** once by independent testing on real processes, and then in stories with syncs of 800 ms or more.

**Cause.** The change takes five syncs in a row. After the third the new host has committed with both disks, and so can acknowledge. But in that same step it took the sleeper's seat, which makes events wait for
two more syncs, and only then asked itself whether it was able. So both clocks ran through all five.

**Fix.** The host notes that it is able before it changes any seat.

**Test.** `SleepOnSlowDisks.OfTheHostOfTwoDisconnectsNobody`, which failed without the fix. Nobody says it in a sweep of 2 to 6 members, syncs of 200 to 1,000 ms, either sleeper, with and without chat.

**Cost.** None. On yet slower disks a line can really wait for 5 s, and its author then says so.
