# Without tokens, anyone can fill a server (open)

**Found by** reading the limits. One address may start 1,200 calls an hour, and nothing is evicted.

**Why it stays.** Identities cost nothing, and addresses little. So one person who starts many calls sends the same datagrams as many people who start one each, and a server that takes the second must take the first.
Evicting idle calls would lose acknowledged events. Requiring a token by default would stop every setup that follows the manual. Neither was built.

**Test.** `KnownIssue.AStrangerWhoStartsManyCallsLeavesRoomForOthers`.
