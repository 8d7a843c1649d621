# Choosing a microphone undoes "Mute everyone"

**Found** by a test from outside, in real browsers.

**How it showed.** A guest who picked another microphone after that order was heard, without pressing Mic.

**Cause.** A choice restarts a device that has failed, and the moderator's order was kept as a failure.

**Fix.** `isWanted` tells the two apart, for every use.

**Tests.** `test_choosing_a_microphone_does_not_undo_a_moderators_order`.

**Cost.** None.
