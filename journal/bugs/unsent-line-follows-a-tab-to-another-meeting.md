# An unsent line follows its tab into another meeting (open)

**Found by** a test from outside with real tabs.

**How it showed.** A line was waiting while the server was down. The same tab then started another meeting, where the line appeared as
"May not have been sent", and in the message box. Nothing is sent unless the user presses Enter.

**Cause.** `meet/page/requests.js` keeps waiting lines in the tab's `sessionStorage`, with nothing that names their meeting.

**Not fixed.** The backend would have to name the meeting, as it names the run.

**Test.** None yet.
