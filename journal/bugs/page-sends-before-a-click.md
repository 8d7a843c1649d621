# Opening the page sent the microphone and camera

**Found by** independent testing of the page.

**How it showed.** At a first visit everyone saw and heard the person, who had pressed nothing.

**Cause.** The page restored the program's switches, which begin as on, straight into the call.

**Fix.** Every load shows a private preview. The page has no connection for media until Join ([one-page](../one-page.md)).

**Test.** `test_nothing_is_sent_before_join_at_any_visit`.
