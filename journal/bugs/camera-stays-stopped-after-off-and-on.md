# A camera that was switched off while nobody watched never sent again

**Found by** independent testing of the meeting page in Chromium, and with an encoder that follows `send`.

**How it showed.** The first to arrive waits alone, so after 2 s every size is advised 0. They switch the camera off
and on, or close the tab and reopen it, or rehearse a share. The button says "Camera on", and nobody ever sees them.

**Cause.** A stopped size stays on offer only because `Encoder` remembers its rate. Switching off forgot the rates, but
the last advice, 0, stood. The encoder waited for advice, and advice waited for a packet to measure.

**Fix.** An encoder of which nothing is on offer is never left stopped. When a track is switched off, or all of its
lanes have lapsed, each size gets its last ceiling that was not 0. If nobody watches once it sends, it is stopped again.

An empty list would have said "no advice" more plainly, but a released program may read `layers_kbps[0]`, and a REMB
cannot say it.

**Tests.** `SwitchedVideo` in `tests/stories/switched_video_test.cpp`: the story itself, and seeded orders of switching,
muting and watching, for a plain camera, one in three sizes, and a screen.

**Cost.** An encoder that ignores its own switch runs while the track is off, as it always did if someone had been watching.
