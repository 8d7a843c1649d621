# A backup that was put back unmarked passed for the latest

**Found by** a test from outside, of restores.

**How it showed.** Lines were lost, their indexes were used again, and a kicked person got in. After 128 starts, even a receipt changed nothing.

**Cause.** A disk was presumed whole, and a run that had left the list of 128 was presumed covered.

**Fix.** The store holds its own file's time of birth, or its inode where there is none. On a copy, a lone server serves no log until the operator says `--restore` or `--moved`. One of three catches up as after any start: having it wait for both partners was tried, and stopped a server that was moved beside a dead one. The process stays up, so that it still introduces members and `/healthz` can name the cause. Older runs move into rows of the journal.

**A second fix.** Among three, a copy caught up with two empty partners, or two more backups, and all served the old log. A copy now stays one until it has caught up with an original, and tells its partners so. Without an original, all three wait for the operator.

**What is left.** A snapshot of the disk, or files that are overwritten in place, equal an honest earlier stop until a receipt comes. A store of 0.5.0 is trusted once.

**Tests.** `test_a_copy_waits_for_the_operators_word`, `Copies.*` and `Forgetting.ACrashLoopNeitherHidesAnOldDiskNorMakesOneUp`.

**Cost.** Moving a lone server, or all three at once, takes one more command.
