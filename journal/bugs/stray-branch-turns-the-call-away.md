# A stray branch of release 0.3 that meets first turns the call's members away (open)

**Found by** our own reading of a fix, [the one for folders of release 0.3](upgraded-folders-break-the-new-rule.md).

**How it shows.** Under 0.3, meetings went on without whoever had left last, and so forked the call. After the upgrade that member comes first, and one
more joins it. Members of the branch that held the later meetings are then stopped with "the call has forked", for as long as the two stay. No folder is changed.

**Cause.** The branches have different events at the same indexes, so they cannot be merged. `Histories::gives_way` lets a meeting of two or more that is under way stay.

**Not fixed.** We tried letting the branch with the later history stay. A member who had only looked in under 0.3 then ended the real meeting, which is worse.
The lineages do not tell the two stories apart, so a fix needs something more, such as a moderator's word on which branch is the call.

**Test.** `test_a_stray_branch_that_meets_first_turns_nobody_away`, an expected failure. `test_nor_does_a_look_in_that_began_a_later_history` tells the opposite
story with the same folders, and expects the latecomer to stop. A fix has to give the two tests whatever tells them apart.
