# An earlier run's slide took the place of the present one

**Found by** independent testing of screens, in a random run.

**How it showed.** A viewer stalled for about a second, while the presenter left, rejoined and showed a new slide. The viewer got the new slide and then the old one, and its players showed the old one for good.

**Cause.** A parent replays each stream's kept keyframe to a child that comes back, and the two runs are two streams. The older waits longer, as it is not fresh, so it came last.
The application's side took it for an encoder that had started again. Repeats of the true slide had been delivered before, so they changed nothing.

**Fix.** The log orders a member's runs: one that was replaced, the present one, and one that it does not know yet. A screen's stream is outlived once a later run has one too. A parent stops replaying it, and a viewer passes
none of it on. Where the log cannot tell two runs apart, a packet of one puts the other's picture away, so that its next repeat is given to players again.

**Wrong guesses.**
- That the late packet was a repair: 32 stories of short outages and newcomers passed without any fix. It takes a viewer that is away for long enough to be attached anew.
- That the runs could be ordered by when their keyframes were made. That fix passed stalls of up to 1.5 s, and an independent test broke it with one of 2 s: a packet's age is one byte, and stops at 1,020 ms.

**What that broke.** A run that the log never knew, or has forgotten, passes for the latest while its stream is live. The viewer then dropped the present keyframe, and asked for no other. It now asks (`AsksForAKeyframeThatItDroppedAsOutlived`, which failed before).

**Test.** `EarlierRunsSlide` failed at 12 of its 30 short timings, and at 4 of the 18 long ones with the first fix. `ASlideIsRecalledAfterALatePacketOfItsPresentersEarlierRun` failed too.

**Cost.** A look through the live streams for each packet of a screen.
