# The checker misses a meeting's last unmute

**Found by** `search --seed 660113 --call 4452`, as `wrong_media`.

**How it showed.** A newcomer heard a guest who had been muted in the meeting before. That was right.

**Cause.** The mute ended after the last member's leave, so nobody was shown that event until they returned. The checker had bound the newcomer by the events that it knew at her first.

**Fix.** An event that is seen for the first time also binds every run that is already past it, whether it mutes or unmutes.

**Test.** `Violations.NoneForAMuteWhoseEndIsLearntAfterARunsFirstEvent`.

**Cost.** None.
