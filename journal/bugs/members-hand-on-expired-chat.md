# A member hands on chat that has expired

**Found by** a test from outside, of `--keep-chat-days`.

**How it showed.** A guest who had missed a line got it from the chair a day after the server had erased it.

**Cause.** Only the keeper and the host knew the period.

**Fix.** The host logs the period whenever it differs from the ledger's. A member hands on no line that is older by its own clock, so the asker reads at the keeper, which has the last word. A clock that is slow lets a line through for that much longer.

**Cost.** One new kind of entry. A guest who missed expired chat catches up about a second later.

**Tests.** `StaleMembers.HandNoExpiredChatToOneWhoMissedIt`.
