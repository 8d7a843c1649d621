# After `end`, a leaving host waits for sleepers

**Found by** [the search of meetings](../search-of-meetings.md), in 2 of 170 calls.

**How it showed.** A stranger who came just then had no host for over 6 s.

**Cause.** The last host spent 2 s on handing over to someone who slept. That one then woke, was elected, and spent 2 s more.

**Fix.** After the end, a member who hears nobody else signs off at once.

**Cost.** None.

**Tests.** `Search.ASeededSliceOfMeetingsLetsNothingAcrossAndDividesNobody`.
