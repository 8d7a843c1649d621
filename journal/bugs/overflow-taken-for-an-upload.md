# A capped parent took its own overflow for an upload

**Found by** `Shipped.EndsWithNoViolation/sudden_caps`, after other changes had moved its timing.

**How it showed.** Every uplink falls to 1.3 Mbit/s. A parent kept seven children for over 3 s.

**Cause.** During its trial one receipt read the link as 1.6 Mbit/s. So the trial's pace was still too fast, the queue
stayed, and the overload no longer counted as twofold. Though 43% had been lost, and a quarter still was, the queue was
judged someone else's, and the parent kept half of 14 Mbit/s. The first guess, that the caps passed for a crowd, was wrong for this call.

**Fix.** A trial convicts if its queue overflowed by 30%, which no flow that backs off causes, and loss is still unusual at its end.

**Test.** That scenario's call `everyone:0`.

**Left.** This mends one way to the fault. In 200 calls with every uplink capped there are 19 `overbooked` both before and
after, and in 200 of the whole scenario 7 and 5. `KnownIssue.ChildrenLeaveAParentWhenEveryUplinkIsCappedAtOnce` shows the rest.

**Cost.** None that those calls show.
