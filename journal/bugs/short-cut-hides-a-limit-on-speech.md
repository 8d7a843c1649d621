# A short cut hid a limit on speech

**Found by** a test from outside.

**Symptom.** A guest was cut off for the three seconds in which only moderators might speak. Everyone else's devices went off, and his stayed live.

**Cause.** The devices followed the ledger's state after each batch of entries, and the limit and its lifting came in one batch.

**Fix.** `UnseenLimit` follows each entry, and switches the devices off if a limit on this member ends that the gate never saw. That covers a floor that was taken and given back, and a limit while the member's program was down.

**What failed.** A test from outside broke the first fix in three ways. It remembered such a limit with the mutes of the microphone, so a later "mute all" hid it, and a folder of 0.6.0, which had remembered nothing, obeyed an old limit again. The limit now counts if the user has switched nothing on since it began. A limit that had been obeyed during an outage also struck again as it was stored, so the waiting orders now say whether the gate has seen it.

**Tests.** The two `Audience.ALimitThat…` stories, `test_a_mute_of_all_does_not_hide_a_limit_that_came_and_went_unseen`, and `test_a_limit_that_was_lifted_before_the_upgrade_switches_nothing_off`.
