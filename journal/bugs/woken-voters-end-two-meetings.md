# Voters who all slept end the next meeting too

**Found by** [the search of meetings](../search-of-meetings.md), in 4 of 170 calls.

**How it showed.** Under `members`, everyone was signed off again 0.2 s into the new meeting.

**Cause.** A sleeper vouched for a meeting only after 5 s with a host. The winner stood again at once, for the keeper's sake, and marked a second end.

**Fix.** A run vouches from its join on. At first that held only for a join of the present term, so 1 call in 4,000 still failed when the winner stood again before the joins were applied.

**Cost.** None.

**Tests.** `Search.ASeededSliceOfMeetingsLetsNothingAcrossAndDividesNobody`.
