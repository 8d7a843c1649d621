# A supervisor's rerun erased the last word, and the copy waited

It came with [last words](founder-leaves-as-her-copy-starts.md). Nothing was lost, and restarting the copy ended the wait.

**Found by** independent testing of that fix on real processes: 3 of 4 runs with a rendezvous of 0.3.0, and 1 of 105 moves with this release's.

**How it showed.** A lone host stopped for its copy, and was rerun 0.1 s later on the same port. Each then waited for the other.

**Cause.** A server gives a slot to whoever has its address, so the rerun replaced the last word before the copy had asked again. A restart with the same log ends the
copy's wait only if it would resume, and a folder that has ceded does not.

**Rejected, by reasoning.** Letting any twin with the same log end the wait. A folder that has ceded says the same as a third copy that was shown a newer log, and there the copy
must wait. To tell them apart, the folder would have to store why it is outdated, or the log would have to learn that the rerun has the first run's address.
A change to the server would not help with one of 0.3.0.

**Fix.** The word is also left in [the twins' own room](last-word-misses-the-copy.md), where a rerun only looks and takes no place. A full server has no such room, so there it can still happen.

**Test.** `LastWord.ACopyGoesOnThoughTheRunThatStoppedForItIsRerunAtOnce`, which was an expected failure.
