# A fan counted as a voice for 15 s in packets of 60 ms

**Found by** independent testing with real encoders and players.

**How it showed.** The manual says 5 s. With Opus frames of 60 ms, the member was named for three times as long.

**Cause.** The noise floor remembered 250 packets, whatever their length.

**Fix.** The publisher says how much time each packet stands for, by its timestamps, or by its arrival if the codec is
unknown. The floor samples the level every 20 ms of that time. Arrival alone would not do, since ffmpeg sends in bursts.

**Tests.** `Rooms.AFanIsNoiseAfterFiveSecondsInPacketsOfAnyLength`, and `Publishing.SaysHowMuchTimeEachPacketOfSoundStandsFor`.

**Cost.** None. Packets of 20 ms are judged as before.
