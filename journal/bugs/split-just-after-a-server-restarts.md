# A split just after a lone server restarts left no host for 6.4 s

**Found by** `search --seed 5203`, in call 114.

**Cause.** A lone server elects nobody for 4 s after it starts, so that hosts can show their receipts. It did not probe the host in that time either. A host gives way only to a larger part
that has stood against it for 1.5 s, and learns of that part from the probes. So the two waits ran one after the other.

**Fix.** The server probes during its hold, and passes an objection on at once. It still gives no vote before the hold ends, and then probes again, since the split may have healed.

**Test.** `KeeperCouncil.AHostGivesWayInTimeThoughItsLoneServerHasJustRestarted`, which failed without the fix. Call 114 passes with it.
