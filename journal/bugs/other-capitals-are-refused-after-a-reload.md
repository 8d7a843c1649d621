# A name in other capitals is refused after a reload

**Found by** a test from outside, of the page.

**How it showed.** Ed reloaded during a meeting and typed "ed". He was sent back to the preview, and told that he was in the meeting under another name.

**Cause.** The page loads the same member, but joins under the new spelling, which the call takes only from a member that it no longer lists.

**Tried.** Keeping the listed spelling while the stored log lists the member. A closed tab's log never has its leave, so its owner could not mend the capitals at any later visit. That was taken back.

**What stays.** It is the rule for any change of name, and the notice now speaks of the spelling too.
