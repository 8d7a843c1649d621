# A moved server's old machine made a quorum with a partner's old disk

**Found by** the review of moves, which took it for unavoidable.

**How it showed.** The two served without the events that the new machine had confirmed.

**Cause.** The old machine still held the partner's pledge, and a pledge had no end.

**Fix and cost.** A pledge is [a lease](../serving-on-proof.md#a-pledge-is-now-a-lease), and a move waits for it to end.

**Tests.** `AnOldMachine.MakesNoQuorumWithAPartnersOldDisk`, which replaces the test that asserted the bug, and `Attestation.ComesFromAPledgeOnlyWhileItsHolderKnowsThatItIsRecent`.
