# Opus at rest was left out of the SDP file

**Found by** independent testing with real encoders and players.

**How it showed.** A member with DTX was silent when a newcomer joined. The newcomer's SDP file had no audio, and a
player reads it once.

**Cause.** Opus is known by timestamps that step by each packet's length. At rest a packet comes every 400 ms, and each
such step counted against it.

**Fix.** A step also agrees if it is a whole number of frames, the packet is tiny for that time, and the time that
passed shows a clock of 48 kHz. Two such steps are proof. The file waits 500 ms for an undecided stream's next packet,
not 200.

**Tests.** `Inspecting.OpusAtRestIsKnownWithinASecond` in `tests/rtp/inspector_test.cpp`.

**Cost.** If the video comes first, the file has no audio for about a second, and is then announced again.
