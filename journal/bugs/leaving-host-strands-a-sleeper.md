# A host that leaves strands a member who asked to sleep

**Found** by independent testing, on a round trip of 200 ms. The guest woke to a call that had no host and let nobody in.

**Cause.** A leaving host may hand over to a resting member, but the log learnt that it was leaving only when the tree had
finished. The tree was waiting for a successor, which the log would not name. After 2.1 s, half a second was left to seat one and hand over.

**Fix.** [Both learn at once](departing-member-takes-the-crown.md). A resting member is seated and crowned only while no other is left,
and the crown says so. Before, a leaving host could seat sleepers though others were fit.

**Test.** `LastAwake` in `tests/stories/departure_test.cpp`.

**Cost.** None.
