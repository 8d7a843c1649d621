# A transfer to a member whose slots all hold leaves cuts the rest off

**Found** by independent testing of planned changes: gaps of up to 850 ms.

**Cause.** The new tree had no free slot, so the plan placed nobody. The old root gave up after 2.7 s, and its orphans had to grow desperate before one could trade places with a leaf.

**Fix.** While it prepares, the root checks whether the plan would leave anyone out. If so it has one child of the successor move into the old tree first. That cannot wait for the
crown, since nobody goes back to an older epoch. A child that has not named its parent is preferred.

A root that is leaving does not wait for this. It chooses its successor by the cost of the plan, which avoids such a member if there is another.

**Test.** `SuccessorOfLeaves.HasASlotFreedBeforeItIsCrowned`.

**Cost.** Such a transfer begins one move and one report later.
