# A moderator's grant outlasted his kick

**Found by** a test from outside.

**How it showed.** A moderator by grant was kicked and unbanned. The grant from before the kick made him a moderator again.

**Cause.** Only a demotion outdated earlier grants.

**Fix.** A kick does too. Under the latest rules he comes back as a guest. Under earlier ones the ledger would give him the role, so the host refuses that grant.

**Tests.** `People.AGrantFromBeforeAKickDoesNotRestoreTheRole`.

**Cost.** A backend that leaves out `iat` cannot make such an account a moderator by grant again. Until the call's rules are raised, it must sign a guest's grant for it.
