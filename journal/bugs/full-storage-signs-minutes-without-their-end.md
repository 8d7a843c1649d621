# A tab with full storage signed minutes without their end

**Found by** a test from outside, in Chromium.

**Symptom.** The page showed a vote closed at 1 to 2. The signed minutes had it open at 1 to 0, and passed `verify`.

**Cause.** Minutes are signed from what is stored, and a member goes on while its storage fails.

**Fix.** Signing is refused, with the cause, while the storage lacks events that the page has shown and that may belong to the chosen meeting. It works again once there is room. Joins and leaves do not count, because a member applies its own leave before it is stored, and the screen after leaving offers the minutes. The first fix missed that, which `test_assembly.py` showed under load.

**Test.** `MinutesOfTabs.AreNotSignedWhileTheStorageLacksTheirEnd`.
