# A restored server tells an unbanned guest that he is kicked

**Found by** a test from outside, of restores.

**How it showed.** A guest was unbanned after the backup. He came first after the restore, and his program exited as kicked.

**Cause.** The server judged by a list that it knew might be out of date. It did the same for a new invite and for a door that had since been opened.

**Fix.** Until the call is reopened, whoever that list keeps out gets the standing `kInDoubt`. They read nothing, and wait with the others.

**Cost.** Someone who is still banned learns that only after the reopening.

**Test.** `ARestoredServer.TellsNobodyThatTheyAreKicked`.
