# A successor waits for a predecessor that has gone to sleep

**Found** by independent testing: at 15 to 20% loss, a host slept and its successor left at once, with gaps of 350 to 470 ms.

**Cause.** A root starts no transfer until its predecessor has reported to it, or 3 s have passed. The old root said
`ready_to_sleep` without knowing that its report had arrived. If that was lost, the successor's own time to leave ran out first.

**Fix.** The old root is ready only when the successor's map shows that it has been heard. A predecessor can also crash, so a root
stops waiting for one that has been silent for 700 ms.

**Test.** `DepartingSuccessor.HandsOverInTimeThoughItsPredecessorSleepsWithoutAReport`.

**Cost.** A root's `ready_to_sleep` waits for the next map, about 200 ms.
