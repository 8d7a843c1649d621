# A waiting peer did not say whom it waited for

**Found by** independent testing of the log. The documents had admitted the waits.

**How it showed.** With its voters gone, or its last host on the wrong folder, a call said only that "a majority of the call's voters cannot be reached". Nobody
could tell whom to ring, or that a new call was the way out. Meanwhile a lone host kept every waiting line in memory.

**Cause.** Only restarted peers compared logs, and what they passed on was a code for the hindrance. A lone host applies its own lines, so they left the
queue that has a limit, and gathered in one that had none.

**Fix.** After 3 s without a host, every peer asks the voters of the newest log that it knows, and the others in turn. An answer has that log's voters with their names, so a
newcomer with no log can name them too. `why` then says who is absent, whose disk is full or whose folder is old, and offers `start`. A peer that is alone says
that after what the links have to say. The program, the library and the page all show that one text. Answers that are held back count against the limit of 2,048 requests.

Seed 4182 of the log's random faults found one wrong text. A host that was restored to before a history which its companion had followed said for ever that the call was
"about to go on". It now says that its folder is old.

There is no command to carry on regardless. To those present, voters who are gone look just like voters who are carrying on out of reach.

**Tests.** `WeeklyMeeting`, `Histories.ANewcomerIsNoVoterAndLearnsWhomTheCallWaitsFor`, `Histories.AnEarlyLeaverNamesTheVotersOfTheNewestLogThatItHearsOf` and
`Histories.ALoneHostKeepsOnlySoManyEventsWaiting`.

**Cost.** While a call has no host, each member asks about six others a second.
