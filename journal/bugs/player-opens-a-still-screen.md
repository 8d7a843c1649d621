# A player that opened a still screen got nothing

**Found by** independent testing of the SDP files with GStreamer.

**How it showed.** In three ways: the screen had moved for 10 s since its keyframe, the slide was a photograph of 130 KiB,
or the player was closed and started again at once.

**Cause.** `PlayedTrack` kept 256 packets, because it sent them in one burst, and a player's socket took only about 90 of
those. A new player was noticed by a report that had found the port closed, and reports go once a second.

**Fix.** `KeptScreen` keeps all that a sender would repeat, in order, for players and the library alike. It replays 4,000 bytes
every 8 ms. Frames are stamped with the present, or a player would take as long to reach the last as the screen once did. A
new player is known by its socket's inode, which `/proc/net/udp` gives however soon the port was taken back.

`Splicer` also begins a new run at a frame that is stamped over 1 s ahead of the clock, as the slide after a repeated one is.

**Tests.** `Keeping` in `tests/rtp/kept_screen_test.cpp`, and `test_each_player_that_opens_gets_it_once_however_soon_after_the_last`.

**Cost.** Up to 1 MiB for each screen that is shown. With `--sdp-dir`, once a screen has been shared, a thread reads the
kernel's list of sockets four times a second.

**A bug of this fix.** Independent testing then found a page stuck on the first slide that it had got late. The new run that the
leap of the clock began also left a gap in VP8's picture IDs, as one between keyframes must, so the browser waited for a keyframe.
A packet that directly follows the last one now keeps its counters. `Splicing.AClockThatLeapsLeavesNoGapInVp8sCounters` shows it.
