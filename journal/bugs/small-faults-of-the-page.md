# Small faults of the page

**Found** by using the page from outside, on small screens and by keyboard. The tests are in `tests/pages/test_notices.py` and `test_screens.py`, and in `KeptMeeting`. None of the fixes has a cost.

| how it showed | cause | fix |
| --- | --- | --- |
| "May not have been sent" stood above the whole chat. | It was added before the call's history came. | It moves to the end once the member is in. |
| A reload lost a half-typed line. | Nothing kept it. | The tab's session storage does, for that meeting and name. |
| Grid hid a shared screen. | It shows only cameras. | A notice offers the screen. |
| "Only moderators may share" outlasted the limit. | Only its button took it down. | So does the end of the limit. |
| A taken name led to the last screen. | Every refusal did. | It leads back to the preview. |
| A damaged link was told only after Join, and a moderator's link gave no hint of the name. | The preview never read the link. | It does. |
| A phone showed no count of visitors. | The heading with the count is hidden there. | "Admit all" has it too. |
| Someone who was allowed back had no "Join again". | That screen took a removal to be final. | It has the button. |
| A removed guest was told "A moderator has unmuted you". | The silence of a waiting removal ends with it. | Nobody who is out is told that. |
| "Poor connection" showed while only the server was down. | Every cause of `disconnected` counted. | Those that spare sound and picture do not. |
| `lanternhall-meet` copied an invite under "Copy link". | Its room knew no link. | It copies the link, and says "Copy invite" if there is none. |
| On a server with tokens, `check.html` said that nobody could join. | It starts a meeting, and took any failure for the user's. | It says that the network could not be tested. |
| Limits were told in bytes. | They are bytes. | The page says how many characters are too many. |
| Nothing had the focus on a return visit, or after an admission. | The focused element went away. | Join gets it, or the nearest thing around the one that went. |
| At 740x360, three bars left the talker 35 px. | They were stacked at full size. | They are lower, and side by side. |
