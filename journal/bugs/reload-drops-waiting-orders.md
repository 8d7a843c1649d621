# A reload drops waiting orders without a word

**Found by** a test from outside, of the page in an outage.

**How it showed.** A chair locked the door and removed a guest while the server was down, and then reloaded. Neither order took effect, and the page did not say so.

**Cause.** The page wrote down only the chat that waited.

**Fix.** It writes down waiting orders too. The next page names each as one that may not have been saved, and so does a page whose room ends. They are not sent again, since the meeting or the name's holder may have changed.

**Test.** `test_a_reload_tells_of_the_orders_that_were_waiting`.

**Cost.** None.
