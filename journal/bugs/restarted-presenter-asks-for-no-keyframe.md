# A member that restarted beside a running encoder had no picture

**Found by** independent testing with the manual's GStreamer pipeline.

**How it showed.** The member's program was restarted while its encoder ran on. Viewers listed it in `showing`, but could decode nothing until the encoder's own next keyframe, 25 s later at 5 frames a second.

**Cause.** Viewers take a stream's first packet for decodable. The sender asked for a keyframe only if it had itself withheld a packet, which at 30 frames a second it nearly always has, between its start and its join.
That hid the bug.

**Fix.** What an encoder made before this run counts as withheld. So a first packet that opens no keyframe asks for one.

**Test.** `RestartedPresenter.AsksForAKeyframeIfItsFirstFrameIsNone`, which failed before.

**Cost.** One keyframe, where one is needed.
