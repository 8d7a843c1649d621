# The first invite ignored the rendezvous that the folder knew

**Found by** independent testing of the operator's tools.

**How it showed.** A call moves from A to B, and a guest joins once with the newer invite. Its usual command, with the original invite, then tries only A, which is dead.

**Cause.** The folder brought an invite's secret and code up to date, and not its servers. Only `start` merged them.

**Fix.** `join` uses the given servers and then the folder's, and fails for their names only if none of all resolves. The given ones come first, so the first of them holds the call as before.

**Test.** `test_the_first_invite_finds_the_call_at_the_rendezvous_that_the_folder_knows`, which failed before.

**Cost.** A guest that is given only B goes on asking a dead A, with a warning, until it leaves last. A `join` whose servers do not resolve now leaves an unused folder, as a refused one does.
