# A camera in two sizes froze after a pause of 2 s

**Found by** independent testing with real encoders and players.

**How it showed.** The encoder sent nothing for 2 s and went on where it had been. A viewer who had pinned it saw
nothing until the next keyframe.

**Cause.** A still camera is offered in its smallest size only. The sender and each relay closed the larger lane at
once, before the viewer's wish to keep it could arrive, and a lane opens only at a keyframe.

**Fix.** A gate closes no lane of a source that stands still and is still wanted. By the time it moves, the viewer's
wish has arrived. Holding the old offer with its rates was rejected, since it would reserve room on thin links for a
camera that may have crashed.

The first version of the test passed without the fix: it counted delivered packets, and those included somebody's audio.

**Tests.** `DeafEncoder.APinnedCameraGoesOnAfterAPauseWithNoKeyframe` in `tests/stories/deaf_encoder_test.cpp`.

**Cost.** For about half a second after a pause, the larger size flows before its rate has been measured again.
