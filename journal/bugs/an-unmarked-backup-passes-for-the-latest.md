# A backup that was put back unmarked passed for the latest

**Found by** a test from outside, of restores.

**How it showed.** Lines were lost, their indexes were used again, and a kicked person got in. After 128 starts, even a receipt changed nothing.

**Cause.** A disk was presumed whole, and a run that had left the list of 128 was presumed covered.

**Fix.** The store holds its own file's time of birth, or its inode where there is none. On a copy, a lone server serves no log until the operator says `--restore` or `--moved`. One of three catches up as after any start: having it wait for both partners was tried, and stopped a server that was moved beside a dead one. The process stays up, so that it still introduces members and `/healthz` can name the cause. Older runs move into rows of the journal.

**A second fix.** Among three, a copy caught up with two empty partners, or two more backups, and all served the old log. A copy now stays one until it has caught up with an original, and tells its partners so. Without an original, all three wait for the operator.

**A third fix.** A test from outside, of upgrades, copied a backup of 0.5.0 over an upgraded store, and it was served. Opening a store of another format removed `keeper.db-mark`, the one witness of the later commits. Only a new or restored store does that now. Whoever goes back to 0.5.0 beside the mark therefore needs `--restore` at the next upgrade.

**What is left.** A snapshot of the disk, or a folder whose files are all overwritten in place, equals an honest earlier stop until a receipt comes. A backup of 0.5.0 in an empty folder equals a server that moves as it is upgraded, and is served.

**Tests.** `test_a_backup_of_0_5_0_that_is_copied_over_the_store_must_be_marked`, `test_a_copy_waits_for_the_operators_word`, `Copies.*` and `Forgetting.ACrashLoopNeitherHidesAnOldDiskNorMakesOneUp`.

**Cost.** Moving a lone server, or all three at once, takes one more command.
