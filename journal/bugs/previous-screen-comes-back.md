# A screen whose encoder starts beside the last one is not shown (open)

**Found by** independent testing of the page and of still screens.

**How it shows.** A presenter starts a second screen encoder, and stops the first half a second later. The second makes one keyframe, ignores requests, and soon
stands still. Pages show the screen that was stopped, even a newcomer's. A player that opens the SDP file gets nothing, while `showing` names the screen.
Stopping the first encoder before starting the second avoids it. For the player, so does a keyframe every second.

**Cause,** by reading only. The one keyframe comes while its stream is the second. `KeptScreen::take` then keeps the old picture, and nothing of the new one.
The library's `Splicer` holds a rival's packets for 500 ms, but `Inspector` lets a rival that overlapped take over only after 1 s.

**Not fixed yet,** and no fix was tried. Both would have to keep a rival's picture from its keyframe on, until it is known which stream stays.

**Test.** `test_a_player_gets_the_screen_of_the_next_encoder[beside]`, an expected failure. `[after]` is the same without the overlap, and passes. No test shows the page's form.
