# A demoted moderator got in with the replaced invite

**Found by** a test from outside.

**How it showed.** The chair replaced the invite, and then demoted a co-chair who had left. With the old invite he read the later chat from the servers, learnt the new invite from it, and got in.

**Cause.** Each kind of entry was translated for the keeper by hand. The demotion made him a former guest there, while the ledger took him for one who had lapsed.

**Fix.** `listing_of()` says how the keeper must treat each identity, and both an entry's changes and a whole new list are derived from it. One who lapses is forgotten at the keeper and then recalled, which servers of release 0.6.0 understand too.

**Tests.** `KeepersList.ShutsOutAnAbsentModeratorWhoIsDemoted…`. `Listed.AlikeInTheLedger…` compares the ledger, its snapshot and both lists after each of thousands of random entries.

**Cost.** A host looks at every known device for each entry that is not chat.
