# Under `members`, a call of three waited if one died and the host then restarted

**Found by** a random check from outside.

**How it showed.** The two who were left waited for the dead one, until a moderator reopened the call.

**Cause.** With nobody to take it, [a silent voter kept its seat for 30 s](../absent-voters.md). A restarted run's disk may be old, so two of three cannot elect. That rule is from before the keeper could sit.

**Fix.** After 2 s of silence, one of three voters gives its seat to a keeper that answers. It gets it back when it returns.

**A second fix.** In the first story found, a pair gave the keeper's seat to a newcomer though the companion had just died. The companion must now have answered since the newcomer was chosen. A restart is then harmless from 1 s after the death, where it was 2.4.

**Tests.** `ARestartedHost.DoesNotWaitForACompanionWhoDiedAsANewcomerJoined` and `SilentVoters.*`.

**Cost.** Four council entries for each such absence. The call still waits if the restart comes within those 2 s, or while the servers are down, [and must](../two-disks-of-three.md).

A nap looks like a death, so it costs the seat too. We played 768 naps of up to 5 s, each with a second fault. The call waited only if the servers went down and another voter died, both before the napper had its seat back, and then only until the servers returned. Release 0.5.0 went on there. But it waited for good after just two faults, so the rule stays.
