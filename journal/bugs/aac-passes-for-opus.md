# AAC in LATM was described as Opus

**Found by** independent testing with real encoders and players.

**How it showed.** ffmpeg's AAC with `-rtpflags latm` got an SDP file that said Opus.

**Cause.** A LATM packet begins with its length, which at usual rates reads as an Opus header for 20 ms, or 960 ticks.
AAC steps by 1,024, which was within the eighth allowed for a sound card's jitter.

**Fix.** The eighth now bounds the sum of the errors. Jitter cancels out, and AAC's 64 ticks do not. Exact steps were
rejected, since encoders that stamp by a sound card never give them.

**Tests.** `Inspecting.AacWhoseLengthReadsAsOpusIsNotOpus`, with `OpusIsKnownThoughItsTimestampsJitter`.

**Cost.** Opus with very uneven timestamps may take a few packets more to be known.
