# A short cut hid a limit on speech

**Found by** a test from outside.

**Symptom.** A guest was cut off for the three seconds in which only moderators might speak. Everyone else's devices went off, and his stayed live.

**Cause.** The devices followed the ledger's state after each batch of entries, and the limit and its lifting came in one batch.

**Fix.** `UnseenLimit` follows each entry, and switches the devices off if a limit on this member ends that the gate never saw. That covers a floor that was taken and given back, and a limit while the member's program was down.

**Test.** `Audience.ALimitThatCameAndWentUnseenStillSwitchesDevicesOff`.
