# A pair whose syncs take 2.2 s flaps, and acknowledges nothing

**Found** by independent testing on real processes. Repeated there, the first line took 18 s, and the next two had no answer after 30 s each.

**Cause.** The host of two writes its mark after each entry, so a write takes two syncs. That passed the 4 s after which a disk counts as hung. Each write made its peer unfit for a moment, which set off a change of seats or of host, and so more writes.

**Fix.** A write is hung once it has also taken 2.5 times as long as the last, or 10 s.

**Test.** `SlowWrites.OfAPairAreNotTakenForHungOnesAgainAndAgain`, which got no answer in a minute without the fix.

**Cost.** A disk that hangs after a write of over 1.6 s is noticed up to 6 s later.

**Left.** A line of such a pair needs three syncs in a row. That is over 5 s, so its author rightly says `disconnected` until the answer comes. The first slow write still passes for a hung one.
