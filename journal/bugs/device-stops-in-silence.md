# A device that stopped by itself said nothing

**Found by** independent testing of the page.

**How it showed.** An unplugged microphone turned its button off, and the person talked on unheard. A share that the system
refused said nothing. A denied device was explained only in the chat, and was then remembered as switched off.

**Cause.** These took the same path as the user's own press.

**Fix.** A device that goes off by itself carries a sentence, which stands above the gallery until it is dismissed or the
device works. A track that the system mutes has one too. The browser notes that the device is still wanted.

**Tests.** `test_a_device_that_is_unplugged_is_told_of_and_not_remembered_as_off` and the three after it. A headless browser
has nothing to unplug, so they raise the events and errors that the standard names.
