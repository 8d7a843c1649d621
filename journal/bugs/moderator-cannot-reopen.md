# A moderator cannot reopen a call, or is never told to

**Found by** tests from outside, of restores.

**How it showed.** In a call of seven, a moderator who was a leaf had `reopen` refused if she was promoted after the backup, or if the server wanted a token. When the server's key changed during a meeting, only guests saw `needs_reopening`.

**Cause.** The right to reopen rests on a receipt, and the advice on the server's word. Only the host and its deputies talked to the server.

**Fix.** Moderators stay connected too, and ask for a new receipt after their promotion and after each kick. The log also keeps the permit with which the call was created, for a server with a new key. A member that hears its host now also reports what the server says.

**Cost.** One connection for each moderator, with a ping every 5 s, or every 12 s to each of three servers.

**Tests.** `ALeafWhoModerates.*` and `test_a_moderator_needs_no_token_to_reopen_at_a_new_key`.
