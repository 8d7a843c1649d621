# Under `members`, a server's new key locked members out

**Found by** a test from outside, of restores.

**How it showed.** A guest who had left early waited for the old voters after the reopening. And if the key changed during a meeting, the returning moderator got no `needs_reopening`.

**Cause.** A folder without a seat notes nothing as committed, so it read from the keeper's latest snapshot, which hid the moderator's signature of the key. The flag was not set for a wait for voters.

**Fix.** A read at another keeper starts from the first entry. A wait for voters sets the flag if the keeper has lost the call or has another key.

**Test.** `MembersAndKeeper.AGuestWhoLeftEarlyFollowsANewKey` and `AModeratorWhoWaitsForVotersIsToldThatSheCanReopen`.

**Cost.** None.
