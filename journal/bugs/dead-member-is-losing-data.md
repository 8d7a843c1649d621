# The connection panel says that a dead member is losing data

**Found by** a run of many browsers.

**How it showed.** For 3 s after a member on a lossy link had died, the others' panels still blamed its connection.

**Cause.** A path counts as heard for 3 s, and its losses stay in a window of ten readings.

**Fix.** A path is blamed only if something came over it in the newest reading.

**Test.** `Quality.AMemberThatHasDiedIsNoLongerSaidToBeLosingData`. The fix has no cost.
