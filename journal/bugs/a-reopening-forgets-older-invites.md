# A reopening forgot the older invites

**Found by** a test from outside.

**How it showed.** A co-chair who had missed 17 new invites could not come back after a reopening, although 1,024 are promised.

**Cause.** The access list of an opening had only the last 16 secrets.

**Fix.** It has every secret that the ledger remembers.

**Cost.** An opening lists up to 1,024 keys instead of 16.

**Test.** `AReopenedCall.TakesAModeratorsInviteFromLongAgo`.
