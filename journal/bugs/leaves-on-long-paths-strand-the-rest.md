# Orderly leaves on long paths strand whoever stays

**Found** by independent testing, with no fault. A host of two left its guest without a host from 450 ms of round trip on. In a call of six at 260 ms, five
who left a second apart, the host first each time, stranded the sixth in 3 runs of 8.

**Cause.** A leaver exits after 2.6 s, whether or not its seat is gone. The log began its part only after the tree's, or after 2.1 s. A host that had just
been elected, and was leaving, also took members who had not yet answered for gone, and logged its own leave with the seat still its own.

**Fix.** Seats go [as soon as a member begins to leave](departing-member-takes-the-crown.md). A host of two moves the host's role beside the root, not after it.
A leaving member does not stand when it is told to, and the host goes on at once when it hears so. A transfer to a member that begins to leave is called off. A
host logs its own leave only when nobody is left who might succeed it. An old root leaves once its children have gone, and looks for no parent first.

The six were played 170 times on virtual time, 0 to 1.7 s apart:

| | last member stranded | leaves not logged, of 850 |
| --- | --- | --- |
| before | 57 | 206 |
| now | 15, none at 920 ms apart or more | 65 |
| now, and seating a replacement before a council of three shrinks | 23 | 85 |

Moving both roles at once in every call was worse than before on a coarser sweep: the log and the tree then chose different successors, and each cost an election.
Preparing a transfer while the last root still drained changed nothing. Neither was kept.

**Not mended.** On real processes the six still stranded the last in 2 runs of 5. Each seat takes a round trip and each change of host three, one after the other, and a leave may take only 3 s. Enough leaves close together on long
paths still outrun that. The one who stays says `disconnected` until a voter returns. Changing several seats in one entry would help, and needs joint consensus.

**Tests.** `FarHost` and `EmptyingCall` in `tests/stories/departure_test.cpp`, and the `KnownIssue` beside them.

**Cost.** None.
