# An earlier run's slide took the place of the present one

**Found by** independent testing of screens, in a random run.

**How it showed.** A viewer stalled for about a second, while the presenter left, rejoined and showed a new slide. The viewer got the new slide and then the old one, and its players showed the old one for good.

**Cause.** A parent replays each stream's kept keyframe to a child that comes back, and the two runs are two streams. The older waits longer, as it is not fresh, so it came last.
The application's side took it for an encoder that had started again. Repeats of the true slide had been delivered before, so they changed nothing.

**Fix.** A screen's stream is outlived once another run of its presenter has a later keyframe. A parent stops replaying it, and a viewer passes on nothing that it made before that keyframe.

**Wrong guesses.** That the late packet was a repair: 32 stories of short outages and newcomers passed without any fix. It takes a viewer that is away for long enough to be attached anew.
A check at the viewer alone would not do, by reading, since a replay makes packets look young.

**Test.** `EarlierRunsSlide` failed at 12 of its 30 timings. Those are replays; the viewer's own check has no story that fails without it.

**Cost.** A look through the live streams for each packet of a screen.
