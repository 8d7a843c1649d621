# A beaten candidate wins the same term

**Found** by the random search (seed 107306, call 3494), with no disk at fault. Two members hosted term 2, and both committed.

**Cause.** Only word from the winner itself ended a candidacy. A candidate that did not hear the winner still got its committed entries through the tree, and with them its
changes of council. It then asked the newly seated voters, who had not voted in that term, and counted them as a majority of the new council. In Raft proper entries come
only from the leader, so a candidate's log cannot change.

**Fix.** A candidacy is for one log, and ends when that log changes.

**Test.** `BeatenCandidate.IsNotElectedByVotersWhoWereSeatedSince`, which showed `two_hosts` without the fix.

**Cost.** A candidate that catches up during its election stands again in the next round.
