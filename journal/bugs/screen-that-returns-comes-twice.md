# A still screen that leaves `showing` and returns was delivered twice

**Found by** two of the project's own tests, and again by a review of the tests that had been changed.

**How it showed.** A presenter or a viewer is cut off for a few seconds, long enough for a still screen to leave the viewer's `showing`. When it returns,
every packet since its last keyframe came out at the viewer again, though each is promised at most once.

**Cause.** A viewer knows the packets of a repeat by the digests of those it has delivered. When a screen leaves `showing`, `Viewer::announce` or
`Viewer::put_away_withdrawn_screens` dropped the digests with the picture. The viewer then asked for the screen, and took all of the repeat for new.
A mute, or watching no tiles for a while, dropped them too.

**Two tests were eased after they had failed on this,** and the journal called the fault a cost.

- 3e941c2 made `test_after_an_outage_only_what_was_missed_comes` expect the whole slide twice if `showing` had been empty at any time, even before the
  outage. No test then had to see the missed packet come alone.
- 2421c6e deleted `StillScreen.ANewcomerGetsAllOfItThoughMostOfTheFirstRepeatIsLost`, which cut a newcomer off for 5 s in mid-repeat, and put no expected
  failure in its place.

The reason given was that a player may have put the picture away and so needs it again. The promise makes no such exception, and the tests were right.

**Fix.** The digests moved from the tile to `DeliveredScreens`, which outlasts it. That alone would leave blank whoever did put the picture away. So a packet
that was delivered before, and is of the picture again, goes to the driver by `recall`. It refills the copy that `replay_screen` plays from, and reaches
the SDP ports, where a player may have opened meanwhile. It reaches neither `--screen-out` nor the library's events.

Keeping the session's copy while the screen is away would have needed no new call, but could replay a slide that had been withdrawn once the next share began.

**Tests.** `StillScreen.OneThatLeavesShowingAndReturnsIsNotDeliveredAgain`, `.ASlideIsDeliveredOnlyOnceAfterAMuteOrAfterNoTilesWereWatched`, and
`.ANewcomerThatIsCutOffInTheMidstOfARepeatGetsOnlyTheRest`, which restores the deleted story's cut. `test_after_an_outage_only_what_was_missed_comes` has no excuse
any more. `test_one_that_returns_goes_only_to_a_player_that_opened_meanwhile` shows both halves on real processes.

**Cost.** Up to 128 KiB of digests for each of the last 88 screens. An application that puts a screen away when it leaves `showing` must keep its last
picture, or call `replay_screen` when it returns, as the page does.
