# A click on a full-screen share froze it for good

**Found by** independent testing of the meeting page in Chromium.

**Cause.** A video element in full screen gets the browser's controls, so a click paused it. Nothing ever played it again.

**Fix.** The tile goes to full screen, not its video. A video that is paused all the same, as by a media key, is played again.

**Test.** `test_a_share_plays_on_after_a_click_in_full_screen`.

**Cost.** None.
