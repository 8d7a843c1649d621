# An ended meeting's chat goes to a stranger

**Found** by a test from outside, in 38 of 439 recorded calls.

**How it showed.** The chair pressed End. One member had shut a lid or crashed just before, or came back at once. The next visitor was given the ended meeting's chat.

**Cause.** `end` lifted the orders, but moved no boundary. Only an empty roster or 30 s without a host did, and one member who said no goodbye prevented both.

**Fix.** The ledger closes the meeting at `end`, and refuses every later request but a leave. The keeper's boundary follows the ledger's. See [the meeting's boundary](../meeting-boundary.md).

**Tests.** `BetweenMeetings.AnEndHidesTheChatThoughSomeoneSleptThroughIt`, `SomeoneWhoRestartsAtTheEndIsInTheNextMeeting`, `AStrangerWhoComesAsItEndsBeginsTheNext` and `ALineThatComesAfterTheEndIsRefused`.
All failed before, under both councils and with one server and three.

**Cost.** A later meeting's first arrival waits for one more commit, which is 55 ms in the stories.
