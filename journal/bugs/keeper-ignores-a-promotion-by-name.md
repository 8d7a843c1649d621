# The keeper ignores a moderator who was promoted unseen

**Found by** a test from outside, of the door and the invite.

**How it showed.** The chair lost her Wi-Fi for a second as a colleague joined, and promoted the colleague. Chat that the colleague deleted later was still served, and an invite that the colleague replaced still admitted.

**Cause.** An order for a name that its author had not seen went out by name alone. The ledger found the member, but the author's endorsement for the keeper was of nobody, so the keeper ignored the change. A kick of an unseen moderator had the same fault.

**Fix.** No order goes by name alone. The first entry falls on nobody and only brings the ledger up to date, and the order follows with the identity.

**Cost.** One more round trip for such an order. A promotion that a keeper has already ignored must be given again.

**Tests.** `KeepersList.HasAModeratorWhoWasPromotedUnseen`.
