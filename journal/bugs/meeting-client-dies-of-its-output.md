# lanternhall-meet ended or hung because of its own output

**Found by** independent testing of the program in a terminal and with a log file.

**How it showed.** It left the call when its log's disk was full. After Ctrl-S the page froze at the next change of state. Under
`nohup` it left when the terminal closed.

**Cause.** The thread that serves the page's media also printed, by a call that blocks, and throws when it fails. And it took SIGHUP
whether or not that was being ignored.

**Fix.** Each output has a thread and a queue of 1,000 lines. A full disk is retried. An ignored SIGHUP stays ignored.

**Tests.** `test_a_warning_to_a_full_disk_does_not_end_it`, `test_it_follows_the_call_while_its_output_is_held` and `test_it_stays_under_nohup`.

**Cost.** Two threads. Lines that still wait half a second after the end are lost.
