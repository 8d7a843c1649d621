# The host and its only way to a third member leave together (open)

**Found by** an independent check of a record under load, and then repeated 8 times in 8.

**How it shows.** In a call of three, one guest has no direct path to the host, and reaches it through the other. The host and that other leave at once. The guest stays `disconnected` until the host comes back. Nothing is lost.

**Cause,** from the record and by reading. The host commits the relay's leave before the guest has the call, and the relay exits. Only seats hold a leaver back (`Detention::has_duties`), and carrying others' datagrams does not.

**Tried, and undone.** In cd644a7 the host held back the leave of a member through which it reached a voter, or, while it was going itself, anyone who stayed. That member waited as one with a seat does.
It mended this story, and independent testing then found three faults of it:

| story | what happened |
| --- | --- |
| The relay leaves, and the host stays | No seat moved, so the hold ran out. The leave took 3.1 s, and in a call of three was never committed. Holding only while the host or the voter is going mended that |
| Four members, of whom one is behind the leaving relay | The path lasted long enough for that one to be made the host. Then neither of the two who stayed had one. Before, the other went on |
| 150 ms one way | The new host presumed the relay fit until its first reply, and released it before the old host's seat had gone |

The second is as bad as the bug, and the hold let a member without a seat take over 3 s to leave. A fix must also keep roles and seats from those whose only path runs through a leaver.

**Tests.** `KnownIssue.AHostAndItsOnlyWayToTheThirdLeaveThatOneACall`, an expected failure, and `LeavingRelay.IsNotHeldForAHostThatStays`.

This ended when [the keeper was seated among members](../keepers-seat.md).
