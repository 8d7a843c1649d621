# An unsent line follows its tab into another meeting

**Found by** a test from outside with real tabs.

**How it showed.** A line was waiting while the server was down. The same tab then started another meeting, where the line appeared as
"May not have been sent", and in the message box. Nothing is sent unless the user presses Enter.

**Cause.** `meet/page/requests.js` keeps waiting lines in the tab's `sessionStorage`, with nothing that names their meeting.

**Fix.** The backend names the meeting, as it names the run, and a page takes up only its own meeting's lines.

**Test.** `test_the_preview_offers_the_name_that_makes_you_the_same_member` leaves a line waiting as it goes to a second meeting.
