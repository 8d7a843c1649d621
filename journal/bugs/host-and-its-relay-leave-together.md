# The host and its only way to a third member leave together

**Found by** an independent check of a record under load, and then repeated 8 times in 8.

**How it shows.** In a call of three, one guest has no direct path to the host, and reaches it through the other. The host and that other leave at once. The guest stays `disconnected` until the host comes back. Nothing is lost.

**Cause,** from the record and by reading. The host commits the relay's leave before the guest has the call, and the relay exits. Only seats hold a leaver back (`Detention::has_duties`), and carrying others' datagrams does not.

**Fix.** The host holds back the leave of a member through which it reaches a voter that is leaving, or, while it is going itself, any voter or anyone who stays. It tells that member so, which then waits as one with a seat does.
The next host does the same until the old one has stored the loss of its seat.

**Test.** `LeavingRelay.AHostAndItsOnlyWayToTheThirdLeaveThatOneACall`, which was an expected failure.

**Cost.** Such a relay's leave lasts as long as the hand-over. The first form of the fix [held too many](relay-held-for-a-host-that-stays.md).
