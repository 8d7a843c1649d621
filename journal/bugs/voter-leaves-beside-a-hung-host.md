# A voter's leave makes a call of four wait for its host's hung disk (open)

**Found by** independent testing of slow disks, 3 times in 3.

**How it shows.** In a quiet call of four the host's disk hangs, and another voter leaves. Nothing is acknowledged until that disk answers, though two sound ones stay. With five seats, or a line written first, the call goes on.

**Cause,** by reading. A leaver's seat goes before the fourth member has one. The idle disk has stored all there is, so the change is made, and a council of two needs both disks. The leaver is gone before the disk counts as hung.

**Not tried.** Seating the fourth member first. It makes every leave of a voter a commit longer, and changes the timing of all departures.

**Test.** `KnownIssue.ACallOfFourOutlivesItsHostsHungDiskThoughAVoterLeaves`, an expected failure.
