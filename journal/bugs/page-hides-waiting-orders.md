# The page marks no order as waiting

**Found** by a test from outside, in real browsers.

**How it showed.** In an outage, a chair removed someone, locked the door and left. Neither order was stored, and nothing had told her.

**Cause.** The room followed only lines of chat to their answers.

**Fix.** It follows orders too. They show as not yet saved, in the chat and under Chair, and the last screen names each whose fate is unknown.

**Tests.** `InAnOutageMarksOrdersAsWaitingAndBlamesNoConnection` and `TellsAChairWhoLeavesInAnOutageOfTheOrdersThatWaited`.

**Cost.** None.
