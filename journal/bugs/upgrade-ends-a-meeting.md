# An upgrade ends the meeting that is under way

**Found by** two tests from outside, of upgrades.

**How it showed.** Everyone got a leave and a join, and mutes and limits were lifted.

**Cause.** A server of 0.5.0 stored no time of its last host, which the new one takes for a long silence.

**Fix.** Within 30 s of the server's start, a log under the first rules keeps its roster and orders if its last entry is under six hours old. A first fix had no such age, and revived last week's meeting. A second also revived one at a reopening, where nobody had stayed.

**Cost.** Latecomers are still not given the earlier chat, since nobody can be sure that the meeting went on.

**Tests.** `test_the_upgrade_keeps_a_mute_only_in_a_meeting_that_goes_on` and `test_a_reopening_after_the_upgrade_begins_a_meeting`.
