# A pager held up every command, and cancelled ones ran later

**Found by** a test from outside.

**How it showed.** While `records` was open in a pager, `backup` and `suspend` hung without a word. A `records --remove` that was cancelled meanwhile erased calls once the pager closed.

**Cause.** One thread answered all callers in turn, with no deadline, and never looked whether a caller was still there.

**Fix.** Each caller has a thread. Every step of a command looks for its caller first, on the shard's own thread. A server that is at work says so every 5 s, and a caller gives up after 30 s of silence. Each line is printed at once, since it may be the only note of a removal.

**Tests.** `test_a_listing_that_nobody_reads_holds_up_no_other_command`, `test_a_command_that_ended_while_the_server_hung_does_nothing_later` and `test_a_command_gives_up_on_a_disk_that_hangs`.

**Cost.** The 33rd command at once is refused. The program of 0.6.0 gives up on a later server that has nothing to say for 5 s.
