# One who restarts in an outage is not heard if another has gone

**Found by** a test from outside, of outages.

**How it showed.** After one guest had left, crashed or restarted, the next to restart could only listen until the servers were back.

**Cause.** It needed a witness from every member on the roster, which cannot change in an outage, and from every absent moderator.

**Fix.** Members bear witness to their neighbours in the tree once they have had no host for 3 s, and pass on each other's. Any one of them then speaks for guests who have said farewell, and for all whom it has heard since the new run first knocked.

**Tried and undone.** At first a witness counted for the whole outage, which also covered crashes and absent moderators. A test from outside then split the call, and had the other side store a mute. The member was heard after its restart. Its side cannot tell that from a crash, so that part stays open.

**Weighed again.** Sparing only the witness of missing *guests* looks safe, since they give no orders. But one who reaches the servers alone stands in after 10 s, and its mute is acknowledged. `RestartInAnOutage.AGuestsDeathCannotBeToldFromItsStandingInBeyondASplit` plays both stories.

**A wrong answer beside it.** A trace of the search showed that such a listener was told "Sound and video go on". Its `why`, and the page's notice, now say that it only listens: `RestartInAnOutage.OneWhoOnlyListensIsNotToldThatItsSoundGoesOn`.

**Tests.** `ServerDown.OneWhoRestartsAfterAnotherHasLeftIsHeard`, `.TwoWhoRestartTogetherAreHeard` and `RestartInAnOutage.OneWhoIsMutedBeyondALaterSplitIsNotHeard`.

**Cost.** In an outage, a datagram to each neighbour at doubling intervals. It names up to 128 members.
