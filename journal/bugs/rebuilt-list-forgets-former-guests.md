# A rebuilt access list forgets former guests

**Found by** a test from outside, of upgrades and restores.

**How it showed.** After an upgrade from 0.4.0 or a restore, a guest who had left before `replace_invite` got `forgotten` for all the chat that he had missed.

**Cause.** The list that a host gives an empty keeper left out such guests. A keeper that follows the log makes strangers of them, but remembers where their first meeting began.

**Fix.** The list names them ahead of the links, which then make strangers of them as the log's own entries did.

**Cost.** Three more changes in an opening for each such guest. A list that was already rebuilt stays short until the next reopening.

**Tests.** `KeepersList.WhenRebuiltKnowsWhatAGuestFromBeforeANewInviteMayRead`.
