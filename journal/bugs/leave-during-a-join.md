# A member that leaves while it knocks stays in the call

**Found** by independent testing, twice. A guest pressed Ctrl-C within a round trip of its knock. The others logged its join and no
leave, listed it for 30 s, and then kept its name as for one who may be back.

**Cause.** A run that had not heard of its join, and held no entry, stopped at once.

**Fix.** It stops at once only if it has met nobody. Otherwise it goes on until it has joined, and then leaves, within the usual 3 s.

**Test.** `Leaving.WhileItsKnockIsOnTheWayLogsALeaveAfterTheJoin`.

**Cost.** A newcomer to a call that has no host takes 2.5 s to exit. One that leaves between its first contact and its
admission now shows as a join and a leave.
