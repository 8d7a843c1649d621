# A full rendezvous locked out a member that had missed a new invite

**Open.** It lasts while every server of the call holds `--max-calls` calls. The member can join with the new invite.

**Found by** independent testing on real processes, 4 of 4.

**How it showed.** A guest crashed, the invite was replaced, and the guest restarted 2 s later. It was told that the rendezvous is full, for all of the 40 s that the test waited.

**Cause.** Members find such a guest by looking under the replaced secret, where it must hold a place. To the server that is a further call.
[Keeping the call's place](full-rendezvous-loses-a-call-that-changes-its-invite.md) made it worse: the old room is now closed at once, where it used to let the guest in for 25 s.

**Rejected, by reasoning.** Keeping the old room for those 25 s only puts the lockout off, and lets a call hold two places. Undoing that fix would shut out every newcomer again, and could cost the call its place for good.
A real fix has the server learn which replaced secrets belong to a call that it holds, with a bound on the rooms that this gives.

**Test.** `KnownIssue.AFullRendezvousLetsInAMemberThatMissedANewInvite`, an expected failure.
