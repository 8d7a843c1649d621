# A kick that was never committed made its author shun the last member

**Found by** independent testing of the core, on real processes.

**How it showed.** A host that was cut off asked for a kick and was killed. The call went on without it, changed its invite, and the target stayed last. The former host, a moderator
with an intact folder, never got in.

**Cause.** A restarted peer knows nothing past its snapshot to be committed, and took every kick in its log for a fact. So it dropped the target's offers. The roll call
ignored the target's answers for the same reason, though they might have told of a newer log. [An earlier fix](uncommitted-kick-keeps-its-author-out.md) had mended this for histories alone.

**Fix.** `Replica::has_kicked` leaves out the one kick that can be in doubt. A host appends a kick or a replacement only once all earlier kicks are committed, so that is the last,
with no replacement after it. A peer that had applied it would hold the code that follows it, so it is in doubt only while the code in the peer's folder is from before.

**Not taken.** Doubting every kick past the snapshot would show a kicked person the address of each member who waits for the next meeting.

Nor does the doubt reach forks: with it, a kicked member's branch stopped a host that had crashed before it stored the new code
(`ForkedCall.IsNotStoppedByTheBranchOfAMemberThatItHasKicked`).

**Test.** `UncommittedKick.DoesNotKeepItsAuthorFromItsTargetOnceTheInviteHasChanged`, for a replacement and for another kick.

**Cost.** A member who stored a kick and crashed before it had stored the new code counts as one who has not learned of the kick, and the target can find it until it has caught up.

**A second hole.** The first fix judged by the invite that the peer was given. Independent testing showed, 4 times in 4, that a later one which was outdated again passed for the code that followed the kick.
A given code now ends the doubt only if it is that very code. The test is `KickThatWasNeverCommitted.ItsAuthorGetsInWithALaterInviteThatIsOutdatedAgain`.
