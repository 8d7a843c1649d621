# One wrong clock decided about grants

**Found by** a test from outside.

**How it showed.** One server of three was ten minutes fast, and nobody got in. A host that was 45 s slow dated a demotion before the grant that it should have outdated. A grant that expired in the lobby had its holder admitted and thrown out.

**Cause.** A member took the largest offset that any server reported, and only in whole minutes. The host judged a grant at the join.

**Fix.** A member takes the median of the servers' dates, and its own clock breaks a tie between two. A server gives its exact date whenever whole minutes do not. A visitor's grant is judged as of its arrival in the lobby.

**Tests.** In `People`: `OneServersWrongClockDecidesNoGrant`, `AHostsSlowClockUndoesNoDemotion` and `AGrantThatExpiresInTheLobbyStillAdmits`.

**Cost.** A report to a member with a wrong clock is nine bytes longer. The date may be up to 1.5 s behind the servers', or a minute if they run release 0.6.0.
