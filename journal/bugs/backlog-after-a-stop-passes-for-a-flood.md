# Speech was dropped, with a false warning, after the program had been stopped

**Found by** independent testing with real encoders and players.

**How it showed.** After a stop of 12 s, the member was told that its G.711 was over 640 kbit/s, and was not heard for
another second.

**Cause.** The guard allowed a burst of 80 kB however long the silence before it, and the socket held more.

**Fix.** A sender that was passing before a pause may use up that pause, at the highest rate, in the second after it. A
new sender has no such credit, so a camera that is pointed at an idle port is stopped as before.

**Tests.** `Guard.PassesTheBacklogOfAnyStopButNoFloodAfterIt` in `tests/rtp/audio_guard_test.cpp`.

**Cost.** A flood under the SSRC of a microphone that has paused passes for up to 1 s.
