# A full rendezvous locked out a member that had missed a new invite

**Found by** independent testing on real processes, 4 of 4.

**How it showed.** A guest crashed, the invite was replaced, and the guest restarted 2 s later. It was told that the rendezvous is full, for all of the 40 s that the test waited.

**Cause.** Members find such a guest by looking under the replaced secret, where it must hold a place. To the server that is a further call.
[Keeping the call's place](full-rendezvous-loses-a-call-that-changes-its-invite.md) made it worse: the old room is now closed at once, where it used to let the guest in for 25 s.

**Rejected, by reasoning.** Keeping the old room for those 25 s only puts the lockout off, and lets a call hold two places. Undoing that fix would shut out every newcomer again, and could cost the call its place for good.

**Fix.** A member that moves already names its next room. The server now remembers which id a call moved to, and an id counts as held while one of its next 16 is. The bound on all rooms is unchanged.

**A second fix.** One waiting stranger could hold the last spare room for good. A server cannot tell a stranger from a member, and must bound its rooms, so those who wait at a held call's door now
take turns: a new room displaces the oldest that never had an anchor. The test is `MissedInvite.AFullRendezvousLetsInAMemberThoughAStrangerHoldsItsSpareRoom`.

**A third fix.** A server that had restarted since the move had forgotten it. Members look under replaced invites every few seconds anyway, and now name the call's present id as they do, in 17 bytes.
A server that has refused someone under the old id notes the move again. The test is `MissedInvite.AFullRendezvousLetsItInAfterARestartToo`.

**Tests.** `MissedInvite.AFullRendezvousLetsInAMemberThatMissedANewInvite`, which was an expected failure, and two more of `FullRendezvous.*`.

**Cost.** Up to 1.3 MB at the server, by its size.
