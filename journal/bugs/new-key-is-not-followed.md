# Members do not follow a server's new key

**Found by** tests from outside, of restores.

**How it showed.** After a reopening at a new key, guests of a call under `members` never got in. Nor did one who had missed a deleted line.

**Cause.** Only a member that had yet to join, under `servers`, ever read from another keeper.

**Fix.** Every read does, if only another answers. What it reads still counts only with a known moderator's signature on that key.

**Cost.** None.

**Tests.** `AServersNewKey.*`.
