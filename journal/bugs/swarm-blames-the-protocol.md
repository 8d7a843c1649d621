# A swarm blamed its own troubles on the protocol

**Found by** independent testing of the tools.

**How it showed.** With its disk full it reported violations and no cause. A machine that was down at the start came back
without founding its calls, which counted as orphans. If every machine had restarted, the report had 0 calls. SIGHUP left
the state folders behind.

**Cause.** A failed write was passed to the peer, and counted nowhere. A late machine was assumed to have founded its calls
already, and only a machine that saw a whole call counted it.

**Fix.** A failed write ends the run and names the disk. A founder whose folder is empty founds its call. If no machine saw
it all, the first that is left counts it. SIGHUP interrupts, as SIGTERM does.

**What failed, or was rejected.** It was also reported that a machine cannot rejoin after SIGTERM. That is as documented: an
interrupted run removes its state.

**Test.** `test_a_disk_that_fills_is_named_and_gives_no_verdict` and
`test_a_machine_that_was_down_at_the_start_still_founds_its_calls`.

**Cost.** None.
