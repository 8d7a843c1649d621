# A valid move to a newcomer is refused now and then

**Found** by the project's own test of moves at 20% loss, about once in 2,000 runs ([earlier work](../moves-to-a-newcomer.md)).

**Cause.** Three races. The newcomer's join could take over 500 ms to reach the mover, and a direct path over 1.5 s. And while the request waited, the
target's parent could move under the mover, which made "the new parent is below this peer" true.

**Fix.** The name is awaited for 3 s while a member is heard that the roster lacks, and the path for 3 s. A peer that has been asked to move refuses
planned children that have its target below them. Of two that ask for each other, the lower id goes ahead.

An advised move can still end between the test's look at the tree and the peer's reading of the request. The refusal is then true, so the test now
checks that it is, from the members' own `parent` events, and that it became so within 300 ms of the request. It then picks another move, once.

**Tests.** `SlowNews` and `CrossedMove` in `tests/stories/newcomer_name_test.cpp`.

**Cost.** A move that cannot be made is refused after 3 s and not 1.5, and so is a mistyped name while somebody is joining.
