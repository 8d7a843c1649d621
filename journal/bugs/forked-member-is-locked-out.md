# A member with one later line is locked out for good

**Found by** a test from outside, of the page.

**How it showed.** A tab held its user's good night, which a reopening lacked. The link, the button to join again and his moderator's link were all refused.

**Cause.** The only way on was a new state folder, and a page has none.

**Fix.** The run still stops, since its indexes cannot go back. The profile notes why, and the next start sets the log aside and joins with the same identity. A program copies it to `forked-N` and says so. A page keeps it in its store, but has no way to show it.

**Cost.** A supervisor that restarts the program now brings it into the new history, and the old branch's orders are not given again.

**Tests.** `KeptMeeting.LetsATabWithLaterLinesJoinAgainAfterAReopening` and `test_a_member_with_later_events_sets_them_aside_and_joins_again`.
