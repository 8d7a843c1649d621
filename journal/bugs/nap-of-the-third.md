# A call of three waits for a host that crashed while one member slept (open)

**Found** by independent testing of [`ready_to_sleep`](ready-to-sleep-with-a-seat.md). Ada hosts Bo and Cy. Cy asks to sleep and shuts the lid, Ada crashes, and Cy wakes. Bo and Cy wait for Ada.

**Cause.** Cy has given up the seat, so Ada and Bo are a pair, and a pair needs its host.

**Why no seating mends it.** Two things are wanted once Cy is ready:

1. Nobody depends on Cy. In particular, if Bo crashes and Di joins, Ada and Di go on, as in any call of two.
2. If Ada crashes and Cy wakes, Bo and Cy go on.

Now let nobody crash. As Cy's lid shuts, the network splits Ada from Bo and Cy. Di joins Ada, and Cy wakes. All that Ada and Di see is as in 1, and all that Bo and Cy see is as in 2, for as long as the split lasts.
So both parts acknowledge, under the same indexes. Any rule that gives both therefore loses acknowledged events, with no disk at fault. The same holds with a restarted Bo in place of Di, since
[its disk may be old](../two-disks-of-three.md).

| seating | gives | takes |
| --- | --- | --- |
| The sleeper keeps a seat that nobody else can take. It would be safe, and two lids could still shut in turn | 2 | Any restart of Ada or Bo, or Bo's crash, stops the call until the lid opens, though Cy was told that it could be shut |
| It keeps the seat until it falls silent | 2, only if the host dies within a second of the lid | 1, for as long as Cy stays awake and that second |
| It gives the seat up. Kept | 1 | 2. The call goes on when Ada returns |

The first would help only for 30 s, after which any silent member is dropped and the two are a pair again.

**A bug found on the way.** The story for 1 failed. Cy was released when the entry that stops naming a third had been written, not committed. If Bo crashed just then, Ada could not go on alone. The release now waits for that commit,
which costs a round trip.

**Tests.** `NapOfTheThird` in `tests/stories/departure_test.cpp` holds 1, and the `KnownIssue` beside it shows 2.

This ended when [the keeper was seated among members](../keepers-seat.md).
