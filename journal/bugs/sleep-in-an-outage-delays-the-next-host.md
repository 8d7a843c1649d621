# A sleep that began in an outage put off the next host

**Found by** the simulator: `lanternhall search --meetings --seed 77001`, calls 4, 410, 1095, 2318 and 2623.

**How it showed.** All members fell asleep while the servers were down. The first to wake had no host for 6.2 s, though the servers had long been back.

**Cause.** The winner of an election leaves other members 4.5 s from the end of its sleep, or of an outage. A guest that wakes takes no part in elections for 1.5 s. It then found that the servers had not answered since before its sleep, and dated the outage's end there.

**Fix.** The outage is taken to end at the waking, unless the servers are still silent 2 s later.

**Test.** `SleepingMeeting.IsFollowedInTimeThoughTheyFellAsleepInAnOutage`.

**Cost.** None that is known.
