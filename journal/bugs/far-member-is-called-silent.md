# A member with no path to the root was called silent for good (open in part)

**Found by** independent testing of the core on real processes, beside [an unanswered transfer](transfer-asked-far-from-the-host.md).

**How it showed.** In a call of four, one member reached only another, who did not reach the root. It was `connected`, and its chat was acknowledged. Everyone else printed `presence` with `silent: true`, and never took that back.

**Cause.** The root counted only what came from the member itself, directly or by one relay.

**Fix.** A member that finds itself on the root's list, and has not heard the root for 2 s, sends word up the tree four times a second. It hails the root too, and stops at the first answer.
On real processes `silent` came 1.5 s after the cut and ended 0.65 s later. It came again 1.5 s after that member was killed.

**Left.** It is still called silent for that moment. To prevent it, everyone would have to send word up the tree all the time. A member that hears the root but is not heard by it stays on the list, as an independent test showed: it takes the root's hails for a path. So does it at a root that hands over just as it concludes so: the new root has no list to send, and without one a member keeps whomever it cannot hear. No fix of these two was tried.

**Tests.** `FarMember.IsNotSilentWhileItAnswers`, which failed before. The three `FarMember.KnownIssue*` are the expected failures.

**Cost.** One new kind of message, which only such a member sends.
