# Under `members`, a call of three waited if one died and the host then restarted

**Found by** a random check from outside.

**How it showed.** The two who were left waited for the dead one, until a moderator reopened the call.

**Cause.** With nobody to take it, [a silent voter kept its seat for 30 s](../absent-voters.md). A restarted run's disk may be old, so two of three cannot elect. That rule is from before the keeper could sit.

**Fix.** After 2 s of silence, one of three voters gives its seat to a keeper that answers. It gets it back when it returns.

**Test.** `ARestartedHost.DoesNotWaitForACompanionWhoDiedAsANewcomerJoined`.

**Cost.** Four council entries for each such absence. The call still waits if the restart comes within those 2 s, or while the servers are down.
