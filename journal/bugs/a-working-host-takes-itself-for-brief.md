# A working host said that the call's hosts only give up

**Found by** a check from outside, of splits that heal.

**How it showed.** After an election and a handover 2 s later, the last host said `disconnected` twice, for half a second each, on a whole network.

**Cause.** A host saw itself last only when its council answered, which is once a second. In between, it counted itself as one more that had gone.

**Fix.** A host has lasted for as long as it hosts, up to a second past its council's last answer.

**Test.** `AHostAfterABriefOne.DoesNotSayThatHostsOnlyGiveUp`, which failed before.

**Cost.** None measured.
