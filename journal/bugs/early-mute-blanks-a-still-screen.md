# A mute just after joining blanked a still screen for good

**Found by** one failure of `test_one_that_returns_goes_only_to_a_player_that_opened_meanwhile` in CI. The test was right.

**How it showed.** A presenter who had just joined was muted and unmuted. A player that had opened meanwhile never got the slide.

**Cause.** [A mute is dated from an outage before it](slides-shown-during-a-mute-are-sent.md), and the time before the peer first heard the call passed for one. So frames from before the mute were hidden.

**Fix.** Only a silence that follows something heard is an outage.

**Test.** That one. Ten at a time, it failed 23 of 60 runs before, and none of 80 after.

**Cost.** None.

**Since replaced** by [judging each packet by when it was taken in](frames-of-a-short-stall-are-sent.md). The test stays.
