# The lobby is not told that the meeting is over

**Found by** a test from outside, of the page.

**How it showed.** After "End the meeting for all", a visitor's page said only "Please wait to be let in", for good.

**Cause.** A visitor gets no events, and `waiting` had no cause.

**Fix.** Once the rendezvous has listed nobody inside for 10 s, `waiting` is said again with a `why`, which the page shows. That also covers a meeting whose members just leave or vanish, as a letter from the host would not. The 10 s let members return to a restarted server. Members who have only lost the server look the same, so a first wording, "is over", was wrong.

**Test.** `Door.AVisitorIsToldThatTheMeetingIsOverButNotAfterAnOutage`. The cost is one more event.
