# A call of sixty can never be reopened

**Found by** a simulated call of 130, run to check that gathering scales.

**How it showed.** The host won its election and never began to host. A call of 31 went on, and one of 61 did not.

**Cause.** An opening's list is split into items by size, but a server reads at most 125 changes from one. Each member takes two short ones, so an item held more than that, and the server ignored it. Release 0.5.0 has the same code, and imports go the same way.

**Fix.** An item also ends at that count.

**Cost.** None.

**Test.** `ACallOfOverSixty.IsReopenedWithAllOfThemListed`.
