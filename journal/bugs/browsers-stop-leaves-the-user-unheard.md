# The browser's Stop left the user unheard under "Connected"

**Found by** independent testing of the meeting page in Chromium.

**How it showed.** The user began to load another site in the tab, and pressed Stop. The page stayed, with "Connected" and "Mic on",
and the others saw them as away.

**Cause.** The program knows of a page by an `EventSource`. Stop closes that for good, and it is not retried as a broken one is.

**Fix.** The page opens it again at the next view. While the program counts its own member as away, the page says "Reconnecting…".

**Test.** `test_the_user_is_heard_again_after_the_browsers_stop`.

**Cost.** None.
