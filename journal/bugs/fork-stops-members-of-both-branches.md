# A fork that release 0.3 made can stop members of both branches (open)

**Found by** independent testing of upgrades from release 0.3.

**How it shows.** A member left the last meeting early, so its log is a short prefix of the longer branch. It comes back before that branch has a meeting, meets
a member of the other branch whose log is longer than its own, and stops with "the call has forked". That member is stopped in turn when the longest log arrives.
No event is lost and no folder is changed.

**Cause.** With no meeting under way, `Histories::gives_way` weighs each member's own log and not its branch's, so members of one branch come to different verdicts.

**Not fixed.** No fix was tried. An early leaver cannot know how far its branch went. Stopping only for a peer that has a host does not help, since a last leaver hosts
alone. Stopping nobody until one branch has a meeting would let a stray host go on acknowledging, and needs a new reason for waiting.

**Test.** `test_an_early_leaver_of_the_longer_branch_is_not_turned_away`, an expected failure.
