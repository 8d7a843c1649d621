# A winner who is outbid at once prolongs a dead meeting

**Found by** [the search of meetings](../search-of-meetings.md), in 1 of 600 calls.

**How it showed.** Everyone came back a minute after vanishing, just after the servers restarted. The old meeting went on, and a stranger joined it.

**Cause.** One server heard the first winner, whose mark was never stored. The second winner then saw no silence.

**Fix.** A candidate that has yet to join goes by any silence that the keeper has reported in the last 800 ms.

**Cost.** None.

**Tests.** `Search.ASeededSliceOfMeetingsLetsNothingAcrossAndDividesNobody`. It is too rare for that slice to be sure to show it.
