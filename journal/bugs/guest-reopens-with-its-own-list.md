# A guest who reopened a backup could make itself the moderator

**Found by** a review of the keeper.

**How it showed.** With altered software, the last host could ban the moderators, open the door, replace the invite, delete the chat or set the whole log aside.

**Cause.** An opening replaced the list unchecked.

**Fix.** The ledger keeps the signed orders on which moderators, door, invite and deletion rest, and an opening shows them. The server applies them to a copy of its own list, and refuses a guest's opening that goes beyond either, or that does not append. Stored rows replay as before, since the check is made as they are written.

That refused an honest guest whose snapshot was of 0.5.0, and so had no signatures, or had dropped one of over 128. The entries themselves have them, so a guest now replays those that it has gathered, and shows each order after the backup.

**Test.** `AGuestWhoReopens.*` and `Forgetting.AGuestWhoReopensCannotSetTheBackupAside`. `AGuestWhoHosts.*` and `test_a_guest_reopens_a_backup_that_lacks_orders_of_0_5_0` guard the honest case.

**Cost.** If nobody present holds a signature, a moderator must reopen. The server still trusts it with where each person's first meeting began.
