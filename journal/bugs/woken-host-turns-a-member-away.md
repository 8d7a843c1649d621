# A woken host turned a member away by its old ledger

**Found by** independent testing of the core on real processes, in 2 runs of 4, and 3 of 3 for a waiting newcomer.

**How it showed.** A host slept while the call went on, and a name was freed or the invite replaced. For 1.6 s after waking it answered knocks, and a running member or a newcomer exited with
"the name is taken" or "the invite was replaced".

**Cause.** A refusal is final, and the leader gave it with no sign that it still led. [An earlier fix](woken-host-calls-the-newest-log-a-fork.md) had asked for that sign only before calling a log forked.

**Fix.** Every refusal at the door waits until a majority of the voters has answered lately.

**Test.** `WokenHost.RefusesNobodyANameThatWasFreedWhileItSlept`.

**Cost.** While a host cannot commit, one whom it would refuse goes on knocking.
