# A ban that was lifted undoes a rightful reopening

**Found by** a test from outside, of the fixes to reopening.

**How it showed.** Bo was kicked, unbanned and promoted. He reopened the call and later kicked the chair. She could still take it back, which erased his meetings.

**Cause.** The filter of bans that receipts carry only ever grew.

**Fix.** An unban builds it anew.

**Cost.** None. It is still a Bloom filter, which with ten bans is wrong about one reopener in a hundred.

**Tests.** `TakingBack.NotFromAReopenerWhoseBanWasLifted`.
