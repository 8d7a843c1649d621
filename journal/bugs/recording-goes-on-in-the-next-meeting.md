# A recording starts again by itself in the next meeting

**Found by** a test from outside, of shut lids, as a lead.

**How it showed.** Chromium may end a recording as it wakes, and the page then begins a new file. If the meeting had ended meanwhile, that file could record the next one.

**Cause.** The new file began once the last part was stored, and announced itself again. That undid a stop from in between, whether the room's or the user's.

**Fix.** A recording goes on only if nobody has asked it to stop, and only the button announces one.

**Test.** `test_a_recording_that_the_browser_ends_does_not_go_on_in_the_next_meeting`, which holds the last part back. With real timing the stop won in three runs of three.

A second file that was stopped before it began then said "Nothing was recorded", just after the first was saved. Only a first file says so now: `test_an_empty_second_file_is_not_called_a_lost_recording`.

**Cost.** None.
