# A host that resumed let in a guest with a replaced invite

**Found by** independent testing of the rule for who may read the log. It is older than that rule.

**How it showed.** A guest leaves, the invite is replaced, and the power fails just after the `acked`. As the call resumes, the guest's old command is let in, reads later chat and prints the new invite.
3 runs in 3, with over 256 kB of log.

**Cause.** A restarted leader has applied only its snapshot, in which the guest is present. A knock waits for unapplied entries that bear on it, but the guest's own `leave` was not among them, since it is a request.

**Fix.** A knock also waits for its member's `leave`. It then waits for the replacement, as any former guest's does.

**What failed.** The first story, with three voters on paths of 20 ms, passed without the fix: the leader had applied its log before the knock came.

**Test.** `ResumedHost.KeepsOutAGuestWhoLeftBeforeAReplacementThatItHasYetToApply`, which failed before.

**Cost.** A member that returns before its leave is committed waits for that commit.
