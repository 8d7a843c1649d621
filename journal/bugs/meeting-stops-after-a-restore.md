# A running meeting does not carry on after a restore

**Found by** tests from outside, of restores.

**How it showed.** Chat waited for good after the survivor of three servers was restored, or if a guest restarted during a restore. So it did if the server or the reopener failed halfway.

**Cause.** Only a host in office reopened, once, and only if the very runs on its roster answered. One server of three unseated it before two agreed that the call was lost.

**Fix.** The last host [keeps trying](../reopening.md#who-tries), and counts members by identity.

**Cost.** None.

**Tests.** `ReopeningUnasked.*` and `ReopeningThreeServers.*`.
