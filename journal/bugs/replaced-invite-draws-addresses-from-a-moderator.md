# A returning moderator gave members' addresses to a guest with a replaced invite

**Found by** a review of [the fix that keeps such a guest out](replaced-invite-admits-a-guest-beside-a-moderator.md), and reproduced on virtual time.

**How it showed.** A moderator and a guest leave, and the invite is replaced. They meet under the old one, and the call then finds the moderator. Until she had applied the replacement,
she gave the members' cards to the guest, and to any stranger with that invite. A slow or full disk keeps that window open. She did so too if she was given the new invite and her
folder held the old one, or the other way round.

**Cause.** Gossip asked her ledger whom to trust, and a ledger from before the replacement trusts everyone. She could not have told the anchors' cards from others either, since
an anchor that wrote to her under the old invite put that invite's pass on its card.

**Fix.** A card keeps the pass of its owner's invite, and is accepted because it came sealed under one that the reader holds. `OtherInvites::may_pass_on` gives a card only to a holder of
the same invite, unless the giver's log has that invite and so knows who is owed it. That covers a member who slept through the replacement as well.

**Rejected.** No gossip before a peer has caught up. Voters that restart need it to elect, and a sleeper takes itself to have caught up.

**Test.** `BesideASlowModerator.AGuestAndAStrangerAreGivenNoAddressOfAMember`, with all three mixtures of invites. With a sound disk and 20 ms paths she applies the replacement before the guest asks.

**Cost.** A member that is behind passes on no card of those who are ahead, so its neighbours ask another. Nothing changes on the wire.
