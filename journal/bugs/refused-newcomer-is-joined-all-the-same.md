# A newcomer that was refused was let in all the same (open in part)

**Found by** independent testing of the door. It takes no fault.

**How it showed.** A guest leaves on one machine as it joins from another, under the same name. The new process exits with "the name is taken", and everyone prints its `join`. That ghost then holds the name.

**Cause.** Knocks are repeated every 60 ms, so on a long path several are on their way. One was refused, the leave was applied, and the next was accepted.

**Fix.** A host remembers the last 256 runs that it has refused, and gives each the same answer again.

**Test.** `Namesake.ThatWasRefusedIsNotLetInByARepeatOfItsKnock` failed at two of its ten timings.

**Cost.** A run whose refusal was lost is refused again, though it might have got in by then.

**Left.** The next host knows nothing of the refusal. So the same happens if the host changes while a refusal is on its way, as when the name's holder is the host and leaves.
It showed when the newcomer's downlink stalled for 1.5 s from 70 to 100 ms after its start, and not with a steady delay of 600 ms either way. Refusals would have to be in the log, which was not tried.
The expected failure is `KnownIssue.ANewcomerThatOneHostRefusedIsNotLetInByTheNext`.
