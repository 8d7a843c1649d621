# A tab with full storage signed minutes without their end

**Found by** a test from outside, in Chromium.

**Symptom.** The page showed a vote closed at 1 to 2. The signed minutes had it open at 1 to 0, and passed `verify`.

**Cause.** Minutes are signed from what is stored, and a member goes on while its storage fails.

**Fix.** A request for signed minutes names the last event that the page knew, and waits until the storage has it. After 5 s it is refused, with the cause. The screen after leaving cannot wait, so it offers the minutes only if the storage has every event of the votes.

**What failed.** The first fix refused at once whenever the storage was behind. A healthy browser's storage often is, by one write, so a test from outside got three refusals of four during a burst of chat.

**Test.** `MinutesOfTabs.AreNotSignedWhileTheStorageLacksTheirEnd`.
