# Meeting real encoders and players

## The problem
The relays had only carried synthetic packets. Real tools have habits that no specification forbids,
and a player is far less forgiving than a packet counter. The test that found them compares the
checksum of every decoded frame with the sender's, with regular keyframes turned off, so that a
single missing packet spoils every later frame.

## What the tools do (ffmpeg 5.1, GStreamer 1.22)
| seen | consequence |
| --- | --- |
| GStreamer's H.264 opens each frame with a 14-byte delimiter packet, before the parameter sets | a keyframe cannot be recognised by its first packet, so it starts at the first one that shows it |
| ffmpeg sends 1,472-byte packets, GStreamer 1,400 | the payload limit is 1,500, not the 1,100 that fits every path |
| ffmpeg gives no audio level, which relays read as 127, the level of silence | a level that is given is capped at 126, so the two can be told apart |
| GStreamer labels digital silence with level 59, not 127 | a threshold of 60 reported a muted microphone as speaking; it is 55 |

## Choices
**Finding the codec.** There is no signalling, and both tools use payload type 96 for either video
codec. An option would be one more thing to get wrong, so the codec is read from the packets.
[reading-rtp.md](reading-rtp.md) has what counts as proof.

**A restarted encoder.** It draws a new SSRC and sequence number, and ffmpeg's receiver drops packets
whose number seems old. Rewriting headers at the sender would have broken the byte-for-byte promise,
so only the SDP ports, which exist for players, splice the runs together.

**A picture for a newcomer.** Asking the encoder costs no memory and no burst, unlike keeping every
packet since the last keyframe at every relay, which was not built. The price is that ffmpeg ignores
the request. From starting a peer to its player's first decoded frame, five newcomers each, on
loopback on a busy machine:

| encoder | time |
| --- | --- |
| GStreamer, no regular keyframes | 0.76 to 1.04 s |
| ffmpeg, a keyframe each second | 1.23 to 1.84 s |

## A wrong guess
The usual low-latency advice for ffplay is `-fflags nobuffer`, and the docs first gave it. It throws
away what was read while probing, which includes the keyframe that was made for the player. Time from
starting ffplay to its first frame:

| ffplay option | GStreamer, no regular keyframes | ffmpeg, a keyframe each second |
| --- | --- | --- |
| `-fflags nobuffer` | none in 5 s | 2.3 s |
| none | 0.9 to 1.2 s | 1.2 s |
| `-probesize 32` | 0.7 to 0.8 s | 0.8 to 1.4 s |
