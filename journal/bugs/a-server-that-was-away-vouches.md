# A server that was away vouches for an old disk

**Found by** a test from outside, of three servers. The form that takes under 50 ms was known from the design.

**How it showed.** Two servers stored chat and a kick while the third was down. One of them died, the other came back on a snapshot, and the third returned. The chat was lost, the kicked guest got in, and indexes were used twice.

**Cause.** Any partner vouched that it had never seen the disk further on, however little it had seen.

**Fix.** A partner vouches only if it has all that the server confirmed together with the third. See [pledges](../pledges.md).

**Test.** `Vouching.IsNotForAServerThatWasAway` and its neighbours, and `models/keeper_pledges.pml`. A second random test does not mend the servers after a short rollback.

**Cost.** Two kinds of double failure now wait for the third server or its replacement. A stop takes two round trips to a partner.
