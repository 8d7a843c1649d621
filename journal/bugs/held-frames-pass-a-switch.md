# A camera's frames that waited behind a gap passed a switch or an unmute

**Found by** independent testing of [judging each packet by when it was taken in](frames-of-a-short-stall-are-sent.md).

**How it showed.** A camera in two sizes runs on while it is off or muted, and one packet is lost on the way to its port. Up to 200 ms of the frames behind the gap were sent after the switch or the unmute.

**Cause.** The session dated whatever the publisher gave out by that input's newest packet, though the publisher holds packets back to put them in order and to make whole frames.

**Fix.** Each packet keeps its own time through the publisher, and a frame has that of its earliest packet. So do H.264's parameter sets while they wait for their slice.

**Test.** `test_a_frame_that_waits_behind_a_gap_stays_behind_the_switch`, which failed before.

**Cost.** A keyframe that straddles the switch is withheld whole, and the picture waits for the next.
