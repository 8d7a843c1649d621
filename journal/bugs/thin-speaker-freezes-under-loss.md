# A thin speaker's only size freezes for seconds under heavy loss (open in part)

**Found by** the simulator, in `host-loss-wired` with `--untold`, as video gaps of 2.2 to 4.8 s. Every call that we traced has a speaker on 3 Mbit/s at 10% loss, whose video has one size.

**Cause.** The speaker had a child. Its room counted its upload at the stream's 1,000 kbit/s, but with repair, and with several copies of its audio to each of two roots, that takes 1,600.
The child's feed needs as much, and got what was left.

**Fix.** A speaker's room allows for the repair that its loss needs, so its children are asked to move.

| 545 calls | calls with a gap of over 1.5 s, among the three worst of each event | longest gap |
| --- | --- | --- |
| Before | 5 | 3.2 s |
| The speaker's room follows its loss | 3 | 1.9 s |
| Every member's does | 3 | 4.4 s, and more freezes. Not kept |

**Left.** The move takes a second or two. Where nearly all are phones, there is no other seat for one size of 900 kbit/s, and the change gains nothing. The first gap that was seen, of 4.8 s under 0.4.0, was of a speaker that
uploaded no video for 3.7 s, probably after a trial. It has not come again, and its cause is not confirmed.

**Test.** `ThinCall.APhoneThatSpeaksKeepsItsChildOnlyWhileItsUploadNeedsLittleRepair`.
