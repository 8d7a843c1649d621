# A deletion took lines that the chair was never shown

**Found by** a test from outside, in Chromium.

**Cause.** A deletion covers all that its author's member has applied. The browser's question stops the page, while the member goes on in its Worker.

**Fix.** The page says which event it has shown last. If chat has come since, the room does not give the order, and the page asks again in its own dialog, behind which the new lines are drawn.

**Tests.** `tests/pages/test_deleting.py`, and `RoomTest.ADeletionIsNotAskedForIfChatHasComeThatThePageHasNotShown`.
