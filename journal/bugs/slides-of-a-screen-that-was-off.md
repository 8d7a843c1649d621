# Slides from while a screen was off were sent after a stall

**Found by** independent testing of screens on real processes.

**How it showed.** A screen was off, its peer stalled for 1.5 s, and its application switched it on. Slides that had come and gone before that reached a viewer.

**Cause.** The request overtook the packets that waited in the socket, and [what waits through a stall is kept](slide-missed-in-an-outage.md) for a repeat.

**Fix.** If the screen is switched on while that backlog is read, it is treated [as under a mute](slides-shown-during-a-mute-are-sent.md): only the present picture may be kept.

**Rejected.** Dropping it all, which may drop the keyframe that the switch asked for.

**Test.** `StillScreen.SlidesFromWhileItWasOffStayPrivateIfTheSwitchOvertakesThemAfterAStall`.

**Cost.** Such a screen may wait for its next keyframe.

**Since replaced** by [judging each packet by when it was taken in](frames-of-a-short-stall-are-sent.md). The test stays.
