# A still screen that leaves `showing` and returns is delivered twice (open)

**Found by** two of the project's own tests, and again by a review of the tests that had been changed.

**How it shows.** A presenter or a viewer is cut off for a few seconds, long enough for a still screen to leave the viewer's `showing`. When it returns,
every packet since its last keyframe comes out at the viewer again, though each is promised at most once.

**Cause,** by reading. A viewer knows the packets of a repeat by the digests of those it has delivered. When a screen leaves `showing`, `Viewer::announce` or
`Viewer::put_away_withdrawn_screens` drops the digests with the picture. The viewer then asks for the screen, and takes all of the repeat for new.
A mute, or watching no tiles for a while, drops them too. No test shows those two forms.

**Two tests were eased after they had failed on this,** and the journal called the fault a cost.

- 3e941c2 made `test_after_an_outage_only_what_was_missed_comes` expect the whole slide twice if `showing` had been empty at any time, even before the
  outage. No test then had to see the missed packet come alone.
- 2421c6e deleted `StillScreen.ANewcomerGetsAllOfItThoughMostOfTheFirstRepeatIsLost`, which cut a newcomer off for 5 s in mid-repeat, and put no expected
  failure in its place.

The reason given was that a player may have put the picture away and so needs it again. The promise makes no such exception, and the tests were right.

**Not fixed yet,** and no fix was tried. Keeping the digests is not enough: an application that did put the picture away would stay blank, unless it is given
the picture some other way, as `replay_screen` does.

**Tests.** `KnownIssue.AStillScreenThatLeavesShowingAndReturnsIsNotDeliveredAgain` is an expected failure. It cuts the presenter off until the screen has left
`showing`, however long that takes, and requires the checker's complaint of a duplicate and no other failure. It stands in for the deleted story, whose cut in
mid-repeat is not played. `StillScreen.AfterAnOutageOnlyWhatWasMissedComes` requires, with no excuse, that only the missed packet comes after an outage of 2 s.
The process test keeps its excuse, since real time can stretch its outage, but only for a `showing` that was empty after the outage began.
