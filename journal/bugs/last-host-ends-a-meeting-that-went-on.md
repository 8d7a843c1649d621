# The last host ended a meeting that had gone on without it

**Found by** `search --meetings --seed 6650102`, in 2 calls of 8,000.

**Symptom.** The host left or died during an outage of over 30 s, and the others talked on. It restarted just as the servers could be reached again, won the election, and began a new meeting. Mutes were lifted, and a waiting order was refused.

**Cause.** Anyone else gives the members 2 s to reach the servers first. The last host and anyone on the roster were exempt, so that a restart is quick.

**Fix.** They too wait if the servers have had no host for 30 s and the roster has others who said no goodbye. Whoever comes over 2 s before the members still [cannot tell](../twin-stories.md).

**Test.** `MeetingInAnOutage.IsNotEndedByItsLastHostWhoRestartsJustAsTheNetworkReturns`.

**Cost.** The first to return between 30 s and an hour after everyone crashed waits 2 s longer.
