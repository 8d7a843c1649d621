# A newcomer that was refused was let in all the same

**Found by** independent testing of the door. It takes no fault.

**How it showed.** A guest leaves on one machine as it joins from another, under the same name. The new process exits with "the name is taken", and everyone prints its `join`. That ghost then holds the name.

**Cause.** Knocks are repeated every 60 ms, so on a long path several are on their way. One was refused, the leave was applied, and the next was accepted.

**Fix.** A host remembers the last 256 runs that it has refused, and gives each the same answer again.

**Test.** `Namesake.ThatWasRefusedIsNotLetInByARepeatOfItsKnock` failed at two of its ten timings.

**Cost.** A run whose refusal was lost is refused again, though it might have got in by then.

**Left.** By reading, the same can happen if the host changes within that round trip.
