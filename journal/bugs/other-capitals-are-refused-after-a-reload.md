# A name in other capitals is refused after a reload

**Found by** a test from outside, of the page.

**How it showed.** Ed reloaded during a meeting and typed "ed". He was sent back to the preview, and told that he was in the meeting under another name.

**Cause.** The page loads the same member, but joins under the new spelling, which the call takes only from a member that it no longer lists.

**Tried.** Keeping the listed spelling while the stored log lists the member. A closed tab's log never has its leave, so its owner could not mend the capitals at any later visit. That was taken back.

**Fix.** If the names differ only in capitals and the listed run has gone silent, the host drops that run at once, as it would have after 30 s. The next knock is then let in. Any other change of name is refused as before, and so is one of a voter.

**Tests.** `OneBrowser.GetsBackInAtOnceUnderAnotherSpelling`, which was an expected failure, `.KeepsAMuteUnderAnotherSpelling` and `Moving.UnderOtherCapitalsLeavesOneOfTheTwoInTheCall`.

**Cost.** The others see a leave and a join.
