# Three servers served a log that lacked confirmed events

**Found by** three tests from outside.

**How it showed.** A banned guest hosted, and indexes were used again, with no reopening. It took a backup that was restored into a rebuilt group, or the loss of the first server during growth, or two replacements beside a survivor that was behind.

**Cause.** One original disk was enough for the others to serve, three distrusted disks refilled each other, and all groups began in era 0.

**Fix and cost.** See [the design](../serving-on-proof.md). A server that waits for this reason says so, and says what to do.

**Tests.** `LostDisks.*`, `Growth.*` and `RestoredServer.*` in `tests/keeper/lost_disks_test.cpp`, and `test_two_replacements_wait_until_the_survivor_is_restored`.
