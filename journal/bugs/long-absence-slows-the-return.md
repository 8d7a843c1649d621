# After a long sleep, a member stays `disconnected` for minutes

**Found** by independent testing that skipped the members' clocks: after an hour's sleep, a member that got the root's packets said
`disconnected`, and kept changing parents.

**Cause.** A beacon counts only for the time that it spans, so that an old one cannot pass for a live root. That span was capped at 65,535
beacons, or 22 minutes, and the rest was made up at 40 ms a beacon.

**Fix.** The cap is now centuries. The date is also never more than 6 s back, so that a step in either clock is made up in 3 s.

The tree's other counters and caps were then read for the same mistake. One more grew with the absence: each round of the call for a root
lasted an eighth of the time without one. Members that woke after 20 minutes to a dead root waited 150 s. That is capped at 1.5 s. The edge's
serial and the count of missed datagrams wrap by design, the age and the silence in a feed's header saturate well beyond their limits,
and the 32-bit counters of asks take years to fill. Requests for a transfer were numbered from the join's position, which a new history can
lower, and are now counted for each run. Two members can share the map's 3-byte tag, about once in 10,000 calls of 60. That stays: the map only ranks parents.

**Tests.** `tests/stories/long_absence_test.cpp`.

**Cost.** None.
