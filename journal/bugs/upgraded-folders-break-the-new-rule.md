# Folders of release 0.3 broke what going on only by election assumes

**Found by** independent testing of that rule, on folders that 0.3.0 had made. We had seen both coming, and wrongly thought them too rare to mend.

**A last leaver ended the live meeting.** Under 0.3 a meeting often went on without whoever had left last. When that member came back after the upgrade, its
branch had "kept more", so everyone else stopped as forked and was told to join its stale log. That rule is for a restored machine, where
the branch that kept less is the mistake. Here the loss was weeks old, and the other branch was the call. A lineage now notes its last history that began without an election,
and such forks are judged apart. We first let the branch with the later such history stay. More testing showed the mirror image: a member who had
only looked in under 0.3, and found nobody, then ended the real meeting. The lineages cannot tell the two stories apart. So a meeting of two or more that is under way stays, as under 0.3, and
otherwise the longer log ([since replaced](fork-stops-members-of-both-branches.md)). The others stop, with their folders unchanged. Two strays who meet first still turn the real call's members away until they leave.

**A pair waited for ever.** A 0.3 host of two sent entries before writing them. After a power cut, its companion could be ahead and refuse it, while lacking the right to stand.
As long as both logs are as 0.3 left them, the companion may now stand if the host's log is behind its own, and has all that the companion knew to be committed. That is the
test by which 0.3 told an intact disk from an old one. The first new entry ends it.

**Tests.** `test_a_last_leaver_whom_the_call_went_on_without_stops_nobody`, `test_a_brief_visit_that_began_a_later_history_stops_nobody` and `test_a_pair_goes_on_although_its_host_had_sent_more_than_it_wrote`, on recorded folders of 0.3.0.

**Cost.** Two numbers in the header. The last leaver has to join with a new folder.
