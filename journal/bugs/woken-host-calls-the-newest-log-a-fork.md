# A woken host stopped the last leaver as forked

**Found by** a rerun of the script for [a woken host](woken-host-wipes-newer-logs.md) on a busy machine. It had passed twice before, by luck.

**How it showed.** A host of three sleeps through two meetings, and wakes as the last leaver starts the third. That member exits with "the call has forked", and the others wait for it.
No disk is bad. Of 24 runs side by side 5 failed, and as many at b559ea9.

**Cause.** The host's socket still held a datagram of that member's old run, which therefore seemed alive. The knock then passed for a second device with a log that does not fit.
The host refused it for good, though no voter had answered it since it slept.

**Fix.** That refusal needs a majority's answer to something that the leader sent lately. An answer carries the time of its question, so one that lay in a socket does not count.

**A wrong guess.** That the two had compared histories. Prints there showed that they never got so far.

**Not looked at.** Whether such a host gives any of its other refusals wrongly.

**Test.** `WokenHost.CallsNoNewerLogAForkForWhatLayInItsSocket`, which failed before.

**Cost.** A second device that has really forked is told so only by a host that is in touch with its voters.
