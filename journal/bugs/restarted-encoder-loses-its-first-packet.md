# A restarted encoder's first packet was dropped if it came late

**Found by** independent testing with real encoders and players.

**How it showed.** The first packet of the new run's keyframe was repaired, so two others overtook it. The player froze
until the next keyframe, 5 s later, and nothing asked for one, since the call had lost nothing.

**Cause.** A run is numbered on from whichever packet is spliced first, which leaves no number for an earlier one.
Waiting packets were spliced in the order of arrival.

**Fix.** They are spliced in the order of their numbers. That alone mends only VP8 under a new SSRC: H.264 is recognised
without its first packet, and a kept SSRC does not wait at all. So video that would begin a run anywhere but at a VP8
keyframe or an H.264 parameter set waits up to 400 ms for that beginning, on the SDP ports and in the library's
`Splicer`. Leaving a gap in the numbers was rejected: its size is unknown, and a player waits for every number that
stays empty.

**Tests.** `Restart.ItsFirstPacketMayBeRepairedLate` in `tests/rtp/restart_test.cpp`.

**Cost.** A run whose beginning is lost starts 400 ms later. It would not have decoded.
