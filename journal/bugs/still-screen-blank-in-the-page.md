# A still screen was blank in a page that opened, reloaded or waited

**Found by** independent testing of the meeting page in Chromium, with slides from ffmpeg.

**How it showed.** A page that opened on a still screen had an empty tile. So had one that was already open, about 1.5 s
after a slide, when `showing` dropped the screen for a moment.

**Cause.** The peer had been given the picture once, before the page was there, and would take no repeat. And the viewer
stopped counting a screen as shown after 1.5 s, which is also when its sender begins to say that it stands still. In between,
the page removed the tile, and a new video element shows only frames that come after it was made.

**Fix.** A screen stays in `showing` for 3 s beyond its last packet or its last listing as still, and leaves at once when it is
withdrawn. The peer keeps each shown screen ([how](player-opens-a-still-screen.md)), and the library has `replay_screen`. The
program calls it when a link to the page opens, and the page asks for it while a screen's tile is blank.

A browser's own keyframe request does not replay. It makes one whenever a stream pauses, so each replay would bring on the next.

**Tests.** `StillScreen.ItStaysInShowingBetweenSlides` and `test_a_still_screen_is_shown_to_a_page_that_opens_or_reloads`.

**Cost.** A moving screen whose packets stop stays in `showing` for 3 s rather than 1.5 s.
