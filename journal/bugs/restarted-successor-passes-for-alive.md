# A successor that restarts passes for the run that reigned

**How it showed.** In the trace of [another bug](returned-member-is-refused-as-leaving.md), the old root drained toward a dead
successor for almost 3 s. In a call of four at a 40 ms round trip, listeners then have a gap of 217 to 247 ms. If the successor stays
dead, they have 20 to 50.

**Cause.** `Role::winner_lives` counted any datagram from the winner as a sign of life, those of its next run too.

**What failed.** Ending the rival's reign in `Tree::on_restart` kept every gap of that call under 100 ms. But the transfer is then
refused where it used to be finished by the new run, which two stories of `RestartedSuccessor` need in order to reach the rule that they test.

**Fix.** `Role::on_restart` forgets the rival, takes a higher epoch and goes back to the transfer's first phase, so the new run is crowned afresh.
The transfer remembers that an earlier run was crowned, so a refusal is still called off in the log first.

**Test.** `RestartedSuccessor.CostsNoMoreThanOneThatStaysDead`.
