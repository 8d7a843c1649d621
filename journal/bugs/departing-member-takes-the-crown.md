# A member that is leaving or about to sleep takes the crown

**Found** by independent testing of planned changes: 700 to 880 ms of silence when the successor left, or shut its lid, as
the crown was on its way. The random search had its relative: a leaving member was elected after a crash, and took the root.

**Cause.** Leaving, sleeping and being kicked were five flags. The tree had one for leaving or sleeping and one for a kick.
The log had one for resting, one for a kicked host, and one for leaving, which was set only when the tree had finished, up to 2.1 s
later. A crown was checked against none, and other members heard of any only with the next heartbeat, up to 2 s away.

**Fix.** There is one state, `Intent`: staying, resting or going. The tree and the log both read it, and the member tells the
root and the host of a change at once. Whoever is not staying refuses a crown, and the old root then chooses again without waiting
out its timeout. It is not named the backup, and it takes the root as a host only if nobody can succeed it.
The same change mends [a kicked host](kicked-host-has-no-successor.md), [a long paste](leave-waits-behind-chat.md),
[sleeping voters](ready-to-sleep-with-a-seat.md) and [a stranded sleeper](leaving-host-strands-a-sleeper.md).

Putting the state on the member's card would have told everyone. It was passed over because cards spread too slowly for
a race of one round trip, so the refusal is needed anyway.

**Tests.** `DepartingSuccessor` in `tests/stories/departure_test.cpp`. The story of the lid passed on the old code at first,
because it shut the lid before the crown came.

**Cost.** One byte in each report to the root. A refused crown costs the transfer a round trip and a second probe.
