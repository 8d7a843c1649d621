# An encoder that restarted with lower numbers passed for late repairs

**Found by** independent testing with real encoders and players.

**How it showed.** It kept its SSRC and clock, and began again at 0. The player dropped a quarter of a second, with the
keyframe, and showed damage until the next.

**Cause.** Any number up to 2,048 back counted as a repair while its timestamp was less than 250 ms ahead, an allowance
for B-frames.

**Fix.** The splicer remembers the numbers and timestamps that it has played. An old number is a copy if it has the same
timestamp, and a repair if it fills a hole among packets of its own time. Anything else begins a run.

**Tests.** `Restart.ItMayKeepItsSsrcAndClockAndTakeAnyLowerNumber`, with `ARepairThatIsShownAfterTheNewestFrameIsNone`
for the B-frames.

**Cost.** 16 kB for each played stream, and a search of it for each late packet.
