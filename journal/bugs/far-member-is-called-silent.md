# A member with no path to the root was called silent for good

**Found by** independent testing of the core on real processes, beside [an unanswered transfer](transfer-asked-far-from-the-host.md).

**How it showed.** In a call of four, one member reached only another, who did not reach the root. It was `connected`, and its chat was acknowledged. Everyone else printed `presence` with `silent: true`, and never took that back.

**Cause.** The root counted only what came from the member itself, directly or by one relay.

**Fix.** A member that finds itself on the root's list, and has not heard the root for 2 s, sends word up the tree four times a second. It hails the root too, and stops at the first answer.
On real processes `silent` came 1.5 s after the cut and ended 0.65 s later. It came again 1.5 s after that member was killed.

**What that left.** It was still called silent for that moment. A member that heard the root but was not heard by it stayed on the list, since it took the root's hails for a path.
So did it at a root that handed over just as it concluded so: the new root had no list to send, and without one a member kept whomever it could not hear.

**Second fix.** The root [asks down the tree](../silent-members.md) before it concludes. A member answers up the tree until the root has answered its own hail. One whose list is no longer repeated asks its parent for it.

**Tests.** `FarMember`. Four of them failed before their fixes.
