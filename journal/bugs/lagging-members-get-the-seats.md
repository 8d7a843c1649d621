# The host seats members that store nothing, and the call stops

**Found** by the random search, in a call of 26. Three housemates on a flooded line answered heartbeats, but were eight or more entries behind.
The host seated them and removed good voters. The next change needed one of them, and never committed.

**Cause.** A council had only to answer, and a recruit to be within 4 kB of the commit. Short datagrams get through a full queue that long ones do not.

**Fix.** A change is made only if a majority of the new council has stored all that was committed when the change was first wanted. That mark
stands still, because in a busy call slower voters are always a few entries short of the newest. A member that lacks an entry a second or two after its
commit is treated as absent, and replaced.

At first that held only while it was a voter or recruit. It looked fit again as it lost its seat, was first in line for it, and kept the
next one out. The lag is now remembered until the member has that entry.

**Tests.** `tests/stories/lagging_voters_test.cpp`.

**Cost.** A change of seats can wait one more round trip and write, for voters beyond the quickest majority.
