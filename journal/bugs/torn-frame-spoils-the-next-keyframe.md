# A frame that a killed encoder tore spoils the next encoder's first keyframe

**Found by** tracing a failure of `test_a_restart_may_keep_its_ssrc[1500-gstreamer]` on a busy machine. With ten copies on two cores it came back in 4 runs of 60.

**How it showed.** After the restart the player showed frames at the full rate, and none was the encoder's. The first wrong frame was always the old run's last, which its recording lacked. That test's second encoder never sends another keyframe.

**Cause.** The kill fell between two fragments of an H.264 unit. The player gets the first fragments, and then the new run with no gap in the numbers. Once libavcodec
has decoded a torn slice it also gets the following keyframe wrong: two thirds of the samples, by up to 80. It does so from a plain file too. Cutting the first encoder off
within a unit spoiled 8 restarts in 8, with either player and with a kept or a new SSRC. Cutting it between frames spoiled none in 4. No packet of the new run is lost.

**Tried,** by sending recorded packets straight to the players. A gap in the numbers at the seam mends GStreamer, but ffmpeg still decodes the torn unit. A closing fragment
or an access unit delimiter mends neither.

**Fix.** `UnitGate` holds a unit's fragments back from the player until another packet follows, and drops them if a new run begins. That costs no delay, since a decoder needs the whole unit.
It is at the listener, so it also covers a sender's peer that is killed. At the sender it would have delayed every paced camera.

**Longer units.** At first it held at most 64 packets, since a larger burst overflows a player's socket. It now holds 4,096, and a `Pacer` feeds each SDP player 64 at once and then two a millisecond. That delays the end of a unit of 100 packets by about 20 ms, and of one of 400 by 170 ms. Pacing by later packets alone would never finish a still slide, so it has a timer. The page has no socket there. The library's `Splicer` has no timer, and sleeping in it would stall the caller's sound, so it gives the whole unit at once.

**Tests.** `TornUnit.IsNotPlayed`. It has twins for longer units, and `Pacing.*` covers the release. `test_a_restart_may_keep_its_ssrc` met this only by chance, and now stops
its first encoder between frames. It had a second fault, seen once in those 60: it counted the first encoder's frames, which a starved player still held, as the second's.
