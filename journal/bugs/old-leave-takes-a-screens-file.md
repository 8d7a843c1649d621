# An old `leave` took the SDP file of a screen that was being shown

**Found by** independent testing on real processes.

**How it showed.** A viewer is paused while a presenter leaves, joins again and shows a still slide. Back with much chat to catch up on, it had the screen in `showing`
and no `NAME.screen.sdp`, for good.

**Cause.** The slide overtook the log. The ports forget a speaker at any `leave`, and only a new packet made a player again.

**Fix.** Every second, the ports ask for a replay of each screen in `showing` that has no player. That also covers a slide that was dropped after waiting 5 s for its speaker's name.

**A second form** was found by reading, and failed 3 of 3 runs with that fix alone. If `showing` changed between the leave and the join, the session put the nameless screen's picture away,
while the core took it to be there still, so no replay had anything to give. The core now forgets it too, and asks the presenter for it.

**Rejected.** Sparing a speaker who is a member again by then: the leave and the join may be applied in different turns.

**Test.** `test_it_has_its_file_though_it_overtook_its_presenters_earlier_leave`, in both forms, each of which failed before.

**Cost.** Such a file is missing for up to about 1.5 s. A screen that has no name yet when `showing` changes is repeated once more.

**A third form** was found by independent testing of that fix. If the screen was still moving at the leave, its next frame made a player that knew no codec, wrote no file and was not asked for.
Now a shown screen is replayed while its player knows no codec, and after a second of that, a screen's or a camera's encoder is asked once for a keyframe.
The test is `test_so_has_one_that_was_still_moving_at_that_leave`, which failed before. None shows the camera's form. An encoder with an unknown codec gets one more request from each such viewer.
