# A calm call of tabs changes its hub

**Found by** `Meeting.OfSixteenHasOnlyThreeTabsWithOverTwelveConnections`, after other changes had shifted its timing.

**How it showed.** Four of sixteen tabs had over twelve connections, with no fault.

**Cause.** One page's merit rose by 36%, probably with its measured uplink, and it replaced the second in line. Every tab then connected to it.

**Fix.** A page that is second in line counts as the equal of any member with under twice its merit.

**Test.** That one, unchanged.

**Cost.** The second in line may have half the best merit. Calls without pages rank as before.
