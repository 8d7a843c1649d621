# A member was stopped as forked over entries that never committed

**Found by** independent testing of the log.

**How it showed.** A host was cut off or asleep, while the others restarted and went on. It had applied nothing that they lacked, yet on its
return it exited with "the call has forked".

**Cause.** The others began a history without its vote. Its log ended in a line or a change of seats that it had written alone, so it did not
fit, and nobody can tell from a log what was committed.

**Fix.** With [going on only by election](early-leaver-drops-acknowledged-events.md), the others either wait for it or win an ordinary election, after which its tail is overwritten as in
any Raft. A history begins only from a log that no intact folder is ahead of.

**Tests.** `Histories.ACutOffHostsUncommittedLineIsNoFork`, `RandomFaults` in `tests/log`, where no member may stop as forked, and the promise in `models/resuming.pml` that intact disks elect.

**Cost.** None beyond that rule's.
