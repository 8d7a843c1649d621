# A late member behind a symmetric NAT never climbs

**Found** by the random search, and shown on real processes by independent testing. At the end of a chain of relayed edges, audio stayed 450 ms old beside a free slot at 270.

**Cause.** The ranking of parents leaves out those to whom there can be no direct path. The map also took a relayed edge for as short as a direct one, so the member
understated its own trip, and asked more of a seat than any could give.

**Fix.** A member reports the measured delay of a relayed edge too. If it is late and no ranked seat will do, it takes the earliest relayed one that would be in time, by its round trip there.

**Test.** `LateMember.ClimbsToASlotThatItReachesOnlyThroughAThird`.

**Cost.** None: it trades one relayed edge for another, or a direct one whose audio could not be played.
