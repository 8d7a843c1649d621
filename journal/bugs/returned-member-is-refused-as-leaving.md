# A transfer to a member that had just returned was refused as "leaving" (open)

**Found by** independent testing on real processes, in 4 rounds of 38 at 60 ms one way.

**How it showed.** A member leaves, joins again at once and says `connected`. A `transfer_host` that names it is refused with "that member is leaving, or about to sleep". Asking again works.

**Cause.** By reading, the host takes the member's intent from its last report in the survey, which is still the earlier run's. No fix was tried.

**Test.** `AMemberThatHasJustReturnedIsNotTakenForOneThatLeaves` is the expected failure. A first version, with the restart 100 ms after the leave was applied and syncs of 5 ms, never showed it.
