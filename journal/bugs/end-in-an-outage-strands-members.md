# Under `members`, a meeting that ended in an outage left the next one waiting

**Found by** a test from outside, of restarts.

**How it showed.** The chair sent `end` while the server was down, and all exited with 0. Next week she waited for the other last voter, though she held every event. Leaving in turn did the same.

**Cause.** The seats pass to the keeper through a joint council, which cannot commit while that is down. So the last two kept them, and both folders had to vote, since either may be old.

**Fix.** The joint council need not commit. Once a majority of the seats has stored it, no host can acknowledge anything without the keeper. The host then writes that the seats are ceded, and the keeper's vote elects any voter who holds that entry. `models/seats.pml` has the rule, and fails if the host does not wait for that majority.

**Rejected.** Writing the keeper's own council at once is as safe in the model. But the code takes that council to mean that the keeper has every event, and may drop a log for its snapshot.

**What is left.** Someone who left earlier, or had no seat, waits for one of those voters. [They may have written more](../reopening.md#what-cannot-be-had).

**Tests.** `EndInAnOutage.*` and `AnEarlyLeaver.CannotTellWhetherTheOthersWroteOnInAnOutage`.

**Cost.** One more flag in a council's entry. Voters who go together in an outage each take 2.4 s to leave, and their leaves are logged at the next meeting. Before, that held only for the last two.
