# A removal that had failed took effect later

**Found by** a test from outside, of full disks.

**How it showed.** `records --remove` failed on a full disk. The call met again, room was made, and the meeting was removed from all three servers.

**Cause.** The removal stayed in the batch that was retried, and outranked every log.

**Fix.** The command first tries the disk, withdraws a removal that is not synced, and reports only what two of three servers hold. A removal names the tip that it removes. A server whose log is beyond that ignores it, and one that hears of such a log takes the call back and copies it. So a server that dies or is cut off just after a removal ends no later meeting either. Voting on removals was rejected: each voter's write can fail and land later in the same way.

**What is left.** If syncs begin to fail during the command, and the server restarts before they work, the removal may be on the disk after all. The command says so.

**Tests.** `Removal.*` and `test_a_removal_that_a_full_disk_refused_stays_undone`.

**Cost.** One more sync for each command, and at three servers some 150 ms for each thousand calls removed, by the notices' delay.
