# A server that was filled just after a long stop kept expired chat

**Found by** a test from outside, of clocks. The fix for wrong dates caused it.

**How it showed.** An empty server copied from partners that had just started after 40 days. It took their chat for 40 days younger, for good.

**Cause.** Partners told ages without the stop that they still doubted.

**Fix.** If their dates agree, they tell whole ages, and the new disk takes over the doubt. NTP can then disprove the stop at each.

**Test.** `WithholdingAtThree.AServerThatIsFilledJustAfterALongStopCountsThatStop`.

**Cost.** None.

**Since 0.6.** [Proven time](../proven-time.md) has replaced this fix.
