# A round of advice can move over 30 members of 500 (open)

**Found by** a review of loosened tests. The bound of `Advice.ReachesEveryMemberOfALargeCallInTurn` had risen from 30 to 80.

**Cause.** Its ten rounds move 0, 50, 3, 2 and 1 members, and then none. Of those 50, 48 have no video. Such moves are repairs, which by design are never rationed, and each parent hands out its own slots.

**Not changed.** To stay under 30, a round would have to leave 19 of them without video until their next turn, two rounds later. That is worse than the moves.

**Test.** `KnownIssue.ARoundOfAdviceMovesUnderThirtyOfFiveHundred` stays an expected failure.
