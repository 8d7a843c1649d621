# A forked member was logged as joining

**Found by** a test from outside.

**How it showed.** After a forced reopening, a guest who held a missing line was told that the call had forked, and stopped. The others applied his join, and listed him until he was dropped.

**Cause.** A knock named the end of its log only if that log had a kick. Otherwise the host admitted the member first, and the fork showed only in the entries that followed.

**Fix.** Every member that returns with a log names its end, less any last leaves. A host that lacks it refuses, and the member then asks the keeper, since that host may only have been replaced.

**Cost.** A few bytes in a knock. A forked member learns of the fork only once the keeper has answered.

**Test.** `AMemberWhoseLogHasForked.IsNotLoggedAsJoining`.
