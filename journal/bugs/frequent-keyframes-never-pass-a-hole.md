# A layered camera with very frequent keyframes froze for good at its first hole

**Found by** the seeded story of switching, muting and watching that was written for
[another bug](camera-stays-stopped-after-off-and-on.md). Its encoder makes only keyframes, ten a second.

**How it showed.** After `watch` was 0 for a moment, the packets came again and none was delivered. I first took it
for a second deadlock in the advice, but the advice was right.

**Cause.** At a hole, `FrameLine` gives repair until the next keyframe is 280 ms old. It looked at the newest keyframe,
so one that came within 280 ms began the wait again.

**Fix.** The wait counts from the first keyframe after the hole.

**Test.** `SwitchedVideo.IsSeenAfterAnyOrderOfSwitchingMutingAndWatching/Sizes`.

**Cost.** None. Nothing changes where keyframes are further apart.
