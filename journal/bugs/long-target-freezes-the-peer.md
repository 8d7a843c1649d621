# An order with a very long target froze the peer

**Found by** independent testing of the JSON interface.

**How it showed.** A mute whose target was 64 kB of stacked accents stopped the host for 4 to 6 s, and cost it its role.

**Cause.** The target was compared with every name before its length was checked, and normalising a run of accents takes quadratic time.

**Fix.** The bound is in the comparison itself, since moves, transfers and pins look names up by it too. Text of over four times a name's length looks like nothing.

**Test.** `Names.TextThatIsFarTooLongIsNotCompared`.

**Cost.** None.
