# A newcomer that was refused was let in all the same

**Found by** independent testing of the door. It takes no fault.

**How it showed.** A guest leaves on one machine as it joins from another, under the same name. The new process exits with "the name is taken", and everyone prints its `join`. That ghost then holds the name.

**Cause.** Knocks are repeated every 60 ms, so on a long path several are on their way. One was refused, the leave was applied, and the next was accepted.

**Fix.** A host remembers the last 256 runs that it has refused, and gives each the same answer again.

**Test.** `Namesake.ThatWasRefusedIsNotLetInByARepeatOfItsKnock` failed at two of its ten timings.

**Cost.** A run whose refusal was lost is refused again, though it might have got in by then.

**What that left.** The next host knew nothing of the refusal. So the same happened if the host changed while a refusal was on its way, as when the name's holder is the host and leaves.
It showed when the newcomer's downlink stalled for 1.5 s from 70 to 100 ms after its start.

**Second fix.** The log owns the refusal, and the host's own list is gone. A verdict that can change (a name, a full call) is committed, and answers the next knock.
A refusal for an old invite cannot change, and is not logged, so outsiders cannot make the log grow. `Newcomer.ThatOneHostRefusedIsNotLetInByTheNext` failed before.

**Weighed on paper.** Knocks that name the host's term would cost every honest newcomer a round trip. A farewell from the refused run would clear the roster, but everyone would still print its `join`.

**Second cost.** One entry for each refused process, which is told one commit and one knock later.
