# An archiver that was restarted while behind had a hole for good

**Found by** independent testing of the program with a slow reader.

**How it showed.** A reader that stored each event in 10 ms came back to 1,500 lines, and was restarted 4 s into them.
569 of 1,505 events were printed by no run.

**Cause.** A run starts from the stored snapshot, which trailed what the *ledger* had applied by 128 to 256 kB. That margin was
meant for a slow reader, but up to 64 MiB may wait for one, and a leave waits for only 3 s of it.

**Fix.** The driver says how far its application has taken events: for the program, the last one handed to stdout, and for the
library, the last one popped. A snapshot is stored only once the application has passed the place at which it used to be stored. So
the old margin now covers just the pipe and the reader's own buffer.

Holding back one snapshot, and taking no other meanwhile, looked simpler. But a reader that is 64 MiB behind would then get the whole
backlog again in each run, and never make progress. So they queue, one for each 128 kB.

**Tests.** `test_what_one_run_could_not_print_the_next_prints`, and `Library.EventsThatWereNeverTakenComeAgainInTheNextRun`.

**Cost.** Entries stay in memory for as long as their events wait, which at most doubles the backlog.
