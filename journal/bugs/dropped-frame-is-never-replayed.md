# A frame that a hop had dropped was never replayed

**How it showed.** After a root's death, a whole call's picture sometimes stood still for 600 ms, though fresh frames arrived within 50 ms. One
frame at the new root lacked a packet for good, and everyone waited to ask for a keyframe.

**Cause.** A backup's report declines video, and one that crossed its takeover made the speaker drop what it had queued. The next report asked
for the video, but the hop still had those packets marked as offered, and ignored the replay.

**Fix.** A packet that is dropped before it is known to have arrived no longer counts as offered.

**Test.** `OneHop.ADroppedFrameIsSentIfItIsOfferedAgain`.
