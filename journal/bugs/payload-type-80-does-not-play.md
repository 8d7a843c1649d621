# Video under a payload type of 64 to 95 did not play

**Found by** independent testing with real encoders and players.

**How it showed.** VP8 under type 80 had an SDP file, but ffmpeg showed nothing of it.

**Cause.** With the marker set, such a packet's second byte is an RTCP type (RFC 5761, section 4), and the player drops
it. The input port made the same mistake for a packet whose sequence number happened to read as its length.

**Fix.** The SDP ports play and describe those types 32 higher. The input port takes a datagram with its stream's SSRC
and type for RTP.

**Tests.** `Restart.APayloadTypeThatLooksLikeRtcpIsPlayedUnderAnother`. The input port's check has no test.

**Cost.** None. `--video-out` and the library still get the sender's type.
