# A page cannot reopen a meeting

**Found by** a test from outside, which started the server again with an empty state folder.

**How it showed.** The page said that it keeps trying, and its details said that a moderator can reopen the call. The moderator's page has
no way to do that, so the link never worked again.

**Cause.** `src/room/message.cpp` has no `reopen` request, and the view does not say when one is needed.

**Fix.** The `state` event and the view say `needs_reopening`, and the page then shows a button.

**Test.** `KeptMeeting.ShowsUnsavedLinesUntilItsModeratorReopensIt`.
