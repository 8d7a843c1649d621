# The upgrade from 0.4.0 wipes every folder to the last leaver's snapshot

**Found by** a test from outside, of upgrades.

**How it showed.** The last to leave under 0.4.0 was a latecomer, whose folder began at a snapshot, so the server's log began there too.
Each member who then returned deleted its own complete log, and started from that snapshot with no `forgotten`.

Under `members`, the same befell a member with no vote after a reopening. The first fix covered only imports, and missed that.

**Cause.** A folder counted as empty if none of it was known to be committed. Earlier releases did not store that position, nor does a member with no vote.

**Fix.** Such a log is never taken for an empty one. If it holds the snapshot's entry, it goes on from there. If it ends earlier, it
asks the members for the rest, and otherwise keeps its rows, prints them, and reports the gap. A voter's tail may be uncommitted, so it is kept but not printed.

A member who came within 4 s of the last host never read the keeper's log again, and so waited for good. It now does.

**Test.** The two tests with "latecomer" in `tests/upgrade/test_released_folders.py`, on folders that 0.4.0 wrote, and
`AMemberWhoHadNoVoteKeepsItsEventsAndSkipsNoneUntold`.

**Cost.** None. Folders that 0.5.0 has already wiped stay so.
