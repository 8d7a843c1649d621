# A lone member's meeting ended while the server was stopped

**Found by** a test from outside.

**How it showed.** Someone waited alone through a server's stop of 45 s. Her waiting line was refused, her devices went off, and a second meeting began.

**Cause.** A member that hears nobody for 30 s takes itself for absent, even if there was nobody to hear.

**Fix.** A member who is alone and awake waits. It is found to have been away only when it hears another host, or the log shows that somebody came.

**Cost.** None in time. Newcomers still get no chat from before so long a break.

**Tests.** `OneWhoIsAlone.KeepsHerMeetingLineAndDevicesThroughALongStopOfTheServer`, and `OneWhoWasAloneAndOffline` for the other side.
