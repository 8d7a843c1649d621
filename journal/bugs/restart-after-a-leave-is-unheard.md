# One who restarts in an outage is not heard if another has gone

**Found by** a test from outside, of outages.

**How it showed.** After one guest had left, crashed or restarted, the next to restart could only listen until the servers were back.

**Cause.** It needed a witness from every member on the roster, which cannot change in an outage, and from every absent moderator.

**Fix.** Members bear witness to their neighbours in the tree once they have had no host for 3 s, and pass on each other's. Any one of them then speaks for those who have gone. An absent moderator is not needed if the member's own earlier run bore witness.

A leaver's farewell alone would have been simpler, but covers no crash. Merely having heard a member proves nothing, since it may hold an order that it had no time to tell.

A witness can grow old. If the call splits later, and only the other side reaches the servers and mutes the member, its own side still hears it. That is so without the restart too.

**Tests.** `ServerDown.OneWhoRestartsAfterAnotherHasLeftIsHeard` and the three after it.

**Cost.** In an outage, a datagram to each neighbour at doubling intervals. It names up to 128 members.
