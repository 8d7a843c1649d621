# Sleepers speak before they know what they missed

**Found by** a test from outside, of sleeping laptops.

**How it showed.** A stranger who began the next meeting heard 400 ms of two who woke together. One who slept through a kick fed the kicked person.

**Cause.** A woken member sent its media at once.

**Fix.** A member [in doubt](../who-is-current.md) sends none.

**Cost.** After 5 s asleep or alone, a voice returns with the host's first word, or after 1.5 s if the servers are down.

**Tests.** `StaleMembers.SleepersWhoWakeTogetherAreNotHeardInTheNextMeeting` and `.OneWhoSleptThroughAKickAsksTheServersBeforeItSpeaks`.
