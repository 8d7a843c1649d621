# A page never stores again after the browser has dropped its storage

**Found by** a test from outside, of the page.

**How it showed.** The browser dropped the site's IndexedDB during a meeting. The only chair stayed, left in good order, and had lost her rights and all minutes.

**Cause.** `Database` kept its closed connection, though the page still held the identity and the log.

**Fix.** A database whose owner can fill it is made again when the browser closes it, and `PageStore` writes everything at once. A member that has left stores nothing again. Nor does a recording, whose earlier parts are gone.

**Holes in that fix,** found by a check from outside. A change that was under way made the rewrite look needless, which left a damaged store. Firefox never ends a transaction of a dropped database. And the switches' notes brought back the names that a user had just cleared.

The test then failed once: the store heard of the loss only when the new database was open, and by then the meeting had ended. It now hears at once.

**Test.** `test_what_the_browser_drops_during_a_meeting_is_stored_again`.

**Cost.** Clearing the site's data during a meeting no longer clears that meeting.

**Two more stores.** A later test from outside found that a device's "off" was not stored again, and that every later recording stopped after 2 s. One under way left a file with no header, and said nothing of the loss.
Every database is now opened anew. This visit's notes are written again, and a recording says that its start is lost and begins a new file. The tests are `test_a_microphone_stays_off_though_the_browser_dropped_that_note` and `test_a_recording_that_the_browser_deletes_is_told_of_and_begins_again`.
