# Without tokens, anyone can fill a server (open)

**Found by** reading the limits.

**How it shows.** One address may write 512 kB a second, which fills 20 GB in 11 hours. New calls are then refused. Nothing stored is lost.

**Cause.** Identities cost nothing, so one person with many addresses sends the same datagrams as many people who each start a call.

These were weighed, and none was built:

| way | why not |
| --- | --- |
| Tokens by default | Every existing server and script that starts calls would stop working. |
| Evicting idle calls | A stranger could then erase a council's record. |
| A share of the remaining room for each address | It stretches one address's 11 hours to about a month, but thirty addresses need a day. A school behind one address would be refused while there is room. |
| A limit for each identity | It would pass the test, whose stranger has twenty addresses but one identity. A new identity is only a new state folder, so it would stop nobody. |
| Proof of work for each call | It bounds calls, not bytes, and a phone pays more than an attacker. |

**Test.** `KnownIssue.AStrangerWhoStartsManyCallsLeavesRoomForOthers`.
