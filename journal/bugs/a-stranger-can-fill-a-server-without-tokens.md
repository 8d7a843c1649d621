# A stranger can fill a server that has no tokens

**Found by** the project's own tests. It is not fixed.

**How it shows.** Anyone may start calls on such a server, until it refuses new ones for everyone. Calls that exist go on.

**Why no rule at the server ends it.** The server sees a new call's address and keys, and nothing else. Keys cost nothing to make. So one person with many addresses sends exactly what many people with one call each send, and any rule that refuses the first refuses the second too. The server may not make room either, since it never deletes what it has confirmed.

| option | why not |
| --- | --- |
| A limit for each key | It would pass the test below, which uses one key, and would stop nobody. |
| A rate for each address that falls as the room runs out | It does nothing against many addresses. To make one address need a month for 2 GB of free disk, it must be held to under 1 kB a second, which would stop a school's meetings. |
| A proof of work for each call | One that a phone can do in a second lets a machine with 32 cores fill the ten million calls in under four days. It would also shut out release 0.6.0. |
| Remove the calls that were least used | That loses confirmed events. |
| Demand tokens by default | An upgrade would stop every open server from taking calls. |

These were reasoned, and none was built. With the default limits, one address needs 347 days to use up the calls, and can write 44 GB a day. Tokens end the problem. `records --remove` then frees the room.

**Test.** `KnownIssue.AStrangerWhoStartsManyCallsLeavesRoomForOthers` is expected to fail.
