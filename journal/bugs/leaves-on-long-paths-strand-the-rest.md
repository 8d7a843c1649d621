# Orderly leaves on long paths strand whoever stays (open in part)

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

**That was not enough.** On real processes the six still stranded the last in 2 runs of 5. Each seat takes a round trip and each change of host three, one after the other, so no fixed time
will do. Joint consensus would only move the limit.

**Second fix.** A leaver waits to be seen off. While somebody stays and the host can commit, its messages say so, and each keeps a leaver for 800 ms and four round trips, 20 s in all at most.
One that is cut off, or whose disk hangs, or who leaves with everybody else, is not kept. The session and the program's own deadline follow the peer's.

The six were played 324 times, at 10 to 1,000 ms of round trip, with writes of 5 to 200 ms, and 0 to 1.75 s apart. A run fails if the last member is stranded or any leave is not logged.

| | runs that fail |
| --- | --- |
| Only holders of a seat are kept | 30 |
| Every leaver is kept | 30: one that began to leave during a change of host was told by neither host |
| Every member is told while anyone leaves, and by each new leader | 1: the host took the only one who stayed for gone, because it lagged, and logged its own leave |
| A member that lags counts as staying | 0 |

A new leader also took those who had voted for it to be staying, before they had replied, and so kept everyone at the end of a meeting.

**Tests.** `FarHost` and `EmptyingCall` in `tests/stories/departure_test.cpp`, `tests/stories/leaving_together_test.cpp`, and `tests/process/test_long_leaves.py`.

**Cost.** A leave can take over 3 s: about 13 s for the last of five at a round trip of 700 ms. In 16 random calls of real processes with bad disks and lag, nine leaves took 3.7 to 7.7 s. Past a round trip of 450 ms, one that is cut off in the middle can too.
A scenario now ends a leaver's process after 22 s, not 5.

The word first had a byte of its own in each heartbeat. That moved the timings of `sudden-caps.toml` enough for its one tested call to show the known overbooking under a cap on every uplink, which 8 of 100 seeds
showed with the byte and 7 before. It now shares a byte, which mends nothing there.

**Still open.** With writes of 1 s and round trips of 730 ms, five who leave 0.9 s apart can strand the sixth. It takes six changes of seats and two elections, of 1.7 to 4.7 s each. The last leaver's 20 s
run out less than a second before it would have stored the loss of its seat. The expected failure is `KnownIssue.FiveWhoLeaveOnSlowDisksAndLongPathsLeaveTheSixthAHost`.

We had a leaving host seat whoever stays before it unseats anyone. That story then passed, but of 180 such stories with writes of 1 s, four stranded the last member where one had. It was undone. The order does not change the number of steps,
so a disk that is a little slower beats any order. Only a leave with no limit would do.

This ended when [the keeper was seated among members](../keepers-seat.md).
