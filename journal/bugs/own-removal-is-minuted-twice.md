# A guest's minutes tell of its own removal twice

**Found by** a test from outside, of the page.

**How it showed.** One line said that the order may not be saved, and the next that the guest was removed.

**Cause.** The order reaches its target before the log does. Its note gave way only to the event, which a removed guest does not get.

**Fix.** It also gives way to the note of the removal.

**Test.** `MinutesTest.TellOfARemovalOnceThoughItFirstWaited`.

**Cost.** None.
