# A backup succeeded without its calls

**Found by** a test from outside.

**How it showed.** `backup` exited 0 on a store with one flipped bit, and the copy had no calls. It also succeeded at a server that had yet to catch up.

**Cause.** It had checks of its own, apart from those of a start, and did not ask for the server's condition.

**Fix.** A start and a backup share `check_heads` and `check_commits`. The second was not in the report: a store that had lost its last commits was backed up too. One of three servers must be serving.

**Tests.** `test_no_backup_is_made_of_*`.

**Cost.** A backup also reads the index of the calls. The survivor of three, if it waits for the others, must be stopped to be backed up.
