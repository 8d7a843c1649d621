# A lone server took an old store for its latest, where it could have known

**Found by** the review of known issues.

**How it showed.** It served the old log, used indexes again and admitted banned people, until a member showed a later receipt.

**Cause.** A store of release 0.5.0 has no note of its file, so any copy of one passed for the original. And when the machine's memory named a commit that the store lacked, the server only gave up resuming.

**Fix.** A store of 0.5.0 is a copy if its file was born after its first listed run, or if the file system does not say. A store that lacks a commit of the machine's memory counts as a backup.

A tester then found that a backup which is tried out on the same machine writes the same note, and so made the real store look old. A commit's tag now names its file, and only the store's own note counts:
`test_a_copy_that_runs_on_the_same_machine_does_not_make_the_store_look_old`.

**Cost.** A folder of 0.5.0 that was ever copied needs `--moved` once.

**What is left.** A rollback in place together with a reboot cannot be told from a rest: `TwinStories.AServerCannotTellARestFromADiskThatWasRolledBackOverAKick`.

**Tests.** `test_a_backup_of_0_5_0_in_an_empty_folder_waits_for_the_operators_word` and `test_a_folder_that_was_rolled_back_in_place_counts_as_a_backup`.
