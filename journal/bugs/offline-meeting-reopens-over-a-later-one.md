# An offline meeting reopened a call over a later one

**Found by** a test from outside, of restores.

**How it showed.** Two guests talked on in an office with no internet, while the moderator held another meeting. The server was restored, the office came back and reopened unasked, and she stopped as forked.

**Cause.** Members who hear each other took any silence of the keeper for its own outage, in which nobody else can host.

**Fix.** Nobody reopens unasked who first hears the keeper 30 s after its start, which of three servers is the latest one. If the office is back sooner, it [cannot tell](../reopening.md#what-cannot-be-had). A moderator whose kick it has undone then waits, and can `reopen` in its place.

**Tried.** Letting every moderator wait, kick or not. But a member with later events is promised to stop and say so, and a tab could not get into the guests' branch.

**Test.** `AnOfflineOffice.*`. `ReopeningThreeServers.NobodyWasCutOffBecauseTheSecondCameLate` guards the true outage.

**Cost.** A meeting that was offline for so long needs a moderator, even if nobody met meanwhile.
