# A reload undid the guard against a new name

**Found by** a test from outside.

**Cause.** Each run began by storing that its member had not been removed. A removed guest who reloaded before the refusal came could then take a new name.

**Fix.** That is stored only when the call has let the member in again.

**Test.** `OneBrowser.KeepsABanThroughAReloadWhileJoining`.
