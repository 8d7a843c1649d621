# A waiting line goes to a housemate

**Found by** a test from outside, of the fix for half-typed lines.

**How it showed.** A line waited in an outage, and its page went. Whoever joined next in that tab had it in their box.

**Cause.** The tab's notes of unanswered requests named only the meeting.

**Fix.** They name their author too.

**Test.** `test_a_reload_keeps_the_draft_and_shows_what_may_not_have_been_sent`.

**Cost.** None.
