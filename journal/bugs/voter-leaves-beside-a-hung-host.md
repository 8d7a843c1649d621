# A voter's leave makes a call of four wait for its host's hung disk (open in part)

**Found by** independent testing of slow disks, 3 times in 3.

**How it showed.** In a quiet call of four the host's disk hangs, and another voter leaves. Nothing is acknowledged until that disk answers, though two sound ones stay. With five seats, or a line written first, the call goes on.

**Cause.** A leaver's seat goes before the fourth member has one. The idle disk has stored all there is, so the change is made, and a council of two needs both disks. The leaver is gone before the disk counts as hung.

**Fix.** One of three that must go, but still answers and writes, keeps its seat until a member who can take it has one. The council goes from three to four to three, and never needs one particular disk.

**Not taken.** Undoing the change once the disk counts as hung: a host sends nothing of a council of two before its own disk has it. Nor does a host that is itself leaving wait for the fourth,
since that stranded one more last member in the sweep below. So a leaving host's hung disk can still hold up such a call.

**Left.** If that host and another voter leave together, the two who stay had nothing acknowledged in 60 s. It showed with the voter 10 ms ahead to 50 ms behind, and not with it 50 ms ahead or 300 ms behind.
The expected failure is `KnownIssue.ACallOfFourOutlivesAHostWithAHungDiskThatLeavesWithAVoter`.

**Test.** `HungDisk.ACallOfFourOutlivesItsHostsHungDiskThoughAVoterLeaves`.

**Cost.** Such a leave or kick takes one more commit. In 540 stories, all but one or two of four to six members left, 0 to 1.7 s apart, at round trips of 40 to 730 ms. From the end of the last gap until the last leaver had gone:

| a write takes | before | after |
| --- | --- | --- |
| 5 ms | 1.48 s | 1.60 s |
| 200 ms | 2.64 s | 2.86 s |
| 1 s | 8.64 s | 9.21 s |

The same single run [stranded its last member](leaves-on-long-paths-strand-the-rest.md) before and after.

This ended when [the keeper was seated among members](../keepers-seat.md).
