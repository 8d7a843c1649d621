# A host of one or two on a restored machine uses indexes again (open)

**Found by** the project's own model. It is what the fix for [a restored folder](restored-folder-uses-indexes-again.md) leaves.

**How it shows.** The host's whole machine is restored from a backup, and nobody who knows better is there. It goes on without what it had acknowledged since.

**Cause.** The mark that tells an old folder is set back with it.

**Why it is not fixed.** Take two runs. In one, the only voter crashes and restarts. In the other, its machine is imaged at that same moment,
goes on to acknowledge events with guests who then go home, and is restored from the image. After the restart, every byte on the machine is the same
in both, and so is every datagram that it receives. The clock differs, but no more than after a long power cut. So the program acts alike in both, and either
never resumes one seat (no rerun after a crash, no next meeting), or reuses an index in the second run. Only a counter on another machine that is
trusted, durable and up could tell, and the rendezvous is none of those. An old folder taken to a new machine is the same case.
A new history keeps the two branches apart, and the restored one stops when it meets the first.

**Test.** `KnownIssue.ARestoredMachineOfTheOnlyVoterUsesNoIndexAgain` is the expected failure.

This ended when [the keeper was seated among members](../keepers-seat.md).
