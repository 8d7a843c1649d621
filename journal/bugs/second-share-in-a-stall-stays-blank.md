# A second share that began during a stall stayed blank

**Found by** independent testing of [the fix that hides a backlog from while the screen was off](slides-of-a-screen-that-was-off.md).

**How it showed.** One share ended with a BYE, and the next began while the presenter's peer stalled for a second. Viewers saw nothing until the encoder's next keyframe.

**Cause.** The first packet after a BYE turns the screen on as a switch does, so the backlog was hidden as private.

**Fix.** The session tells the peer whether the user's switch has been off since the screen was last live. Only then is a backlog hidden.

**Test.** `test_a_second_share_that_begins_during_a_stall_is_seen`, which failed before.

**Cost.** None.

**Since replaced** by [judging each packet by when it was taken in](frames-of-a-short-stall-are-sent.md). The test stays.
