# A newcomer who waits for sleeping voters is shown the last meeting

**Found by** [the search of meetings](../search-of-meetings.md), in 1 of 600 calls.

**How it showed.** Under `members`, it was shown who had been there and their orders, though not their chat.

**Cause.** It had read the keeper's log, and applied that before it had the entries which ended the meeting.

**Fix.** While there is a host, a newcomer applies nothing until its log holds its own join.

**Cost.** None.

**Tests.** `Search.ASeededSliceOfMeetingsLetsNothingAcrossAndDividesNobody`. It is too rare for that slice to be sure to show it.
