# Comfort noise held up the speech after it

**Found by** independent testing with real encoders and players.

**How it showed.** A telephone sent one packet of comfort noise in each pause. ffmpeg played the next words 400 ms late.

**Cause.** The packet went to the player under its own type. A receiver ignores a type that it does not know (RFC 3550,
section 5.1), and then waits for that sequence number.

**Fix.** Any payload type beside the described one is left out, and later packets close up, as was already done for
DTMF.

**Tests.** `Splicing.ComfortNoiseIsLeftOutAndLeavesNoGap` in `tests/rtp/splicer_test.cpp`. It replaces a test that
expected the packet to pass.

**Cost.** None. No player had been told of that type.
