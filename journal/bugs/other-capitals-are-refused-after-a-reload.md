# A name in other capitals is refused after a reload

**Found by** a test from outside, of the page.

**How it showed.** Ed reloaded during a meeting and typed "ed". He was told that he was in the meeting under another name.

**Cause.** The page loaded the same member, but joined under the new spelling, which the call takes only from a member that it no longer lists.

**Fix.** While its stored log still lists the member, the page keeps the listed spelling. That has no cost.

**Test.** `OneBrowser.GetsBackInUnderAnotherSpellingWhileTheCallStillListsIt`.
