# Two servers that were out of step split every vote

**Found by** random faults from outside, where a call once had no host for 12 s. A story with the same faults then showed this cause.

**How it showed.** One server was dead, another restarted, and the host was cut off, at 10% loss. Three members stood in eleven terms before one won.

**Cause.** After a split, each server [holds ballots for 400 ms](rivals-split-every-vote.md) and ranks them alike. But one hold ended earlier, when only the quickest rival had asked again. The later server then chose the best of all, and the offset stayed from term to term.

**Fix.** A ballot says whether its candidate already has a vote, and such a one ranks first.

In about 3,600 seeds of that story, the longest wait for a line fell from 8.4 s to 4.6 s, and the 99th percentile from 4.2 s to 4.0 s. The restart takes 2.2 s of that.

**Test.** `Rivals.AreNotSplitByTwoServersThatAreOutOfStep`.

**Cost.** One bit in a ballot.
