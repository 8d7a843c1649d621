# A standing moderator's promotion was forgotten

**Found by** a test from outside.

**How it showed.** After 1,024 later changes of role, she could no longer sign minutes.

**Cause.** The ledger dropped its oldest signed order, whatever rested on it.

**Fix.** It drops the oldest one on which no moderator's rights rest.

**Tests.** `Listed.ModeratorsKeepTheirWarrants…`.

**Cost.** None.
