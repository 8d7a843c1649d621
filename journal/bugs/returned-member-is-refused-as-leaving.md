# A transfer to a member that had just returned was refused as "leaving"

**Found by** independent testing on real processes, in 4 rounds of 38 at 60 ms one way.

**How it showed.** A member leaves, joins again at once and says `connected`. A `transfer_host` that names it is refused with "that member is leaving, or about to sleep". Asking again works.

**Cause.** The root took the member's intent from its last report in the survey, which was still the earlier run's.

**Fix.** An intent belongs to the run that reported it, and says nothing once the link is to another.

**What failed.** Dropping the whole report cost a restarted backup that role, and `RestartedSuccessor.DoesNotStandOnTheOrderThatItsLastRunWasGiven` then had its transfer refused.
Its trace shows another fault, which is not mended: the old root takes the new run's datagrams to mean that the dead run still reigns, and drains toward it for almost 3 s.

**Test.** `AMemberThatHasJustReturned.IsNotTakenForOneThatLeaves`. Without the fix, 3 of its 20 calls with 10% loss at the leaver fail, and none without loss.

**Wrong guess.** The expected failure that stood for this bug did not show it. It waited until the leaver was no longer "active", which is so at once, and so asked for a transfer to a member that really was leaving.
We noticed because it still failed in 40 calls of 40 after the fix.
