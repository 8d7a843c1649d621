# Four small faults in what an operator sees

**Found by** a test from outside, of operating.

**How it showed.** A refilled server called no call idle. One server's backup, restored on another of three, was refused with the advice to restore it. `keeper_short_of_room` stayed 0 at `--max-stored-calls`. A ruled line in the token file was a token.

**Cause.** Any row counted as use, the check of a disk's place heeded `--restore` only at a lone server, the gauge asked only the disk, and any twelve characters would do.

**Fix.** Only items count as use, and copies tell how long ago that was. A restore frees a disk of its place, the gauge covers both limits, and ruled lines are skipped.

**Tests.** `Removal.ARefilledServerKnows*`, `Restoring.*`, `test_a_server_with_its_most_calls_says_that_it_is_short_of_room` and `test_a_faulty_token_file_is_refused`.

**Cost.** A few bytes in each copied page.
