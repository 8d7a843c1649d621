# One of three servers believed a date that its partners contradicted

**Found by** a test from outside, of clocks.

**How it showed.** A server whose date stayed 60 days ahead told readers after 12 s that fresh chat was gone, and erased its copy after 100 s.

**Cause.** It waited only for NTP, though two other clocks were at hand.

**Fix.** Partners tell each other the hour. A long stop stays in doubt until a partner's date has reached this server's. Until then it erases and removes nothing by that stop, and leaves reads to the others.

**What is left.** Two servers with the same wrong date take it for a long stop. A lone one [asks its callers](lone-server-believes-a-leap.md).

**Test.** `WithholdingAtThree.AServerWhoseDateStaysAheadNeitherErasesNorHidesChat`.

**Cost.** Three bytes in a message between partners.

**Since 0.6.** [Proven time](../proven-time.md) has replaced this fix.
