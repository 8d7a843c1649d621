# An admitted guest goes on saying that it waits (open)

**Found by** the search.

**How it showed.** Its offer was lost in an outage, and it said `waiting` or `joining` through 6 s without media.

**Cause.** It dated its wait by the last word of the rendezvous, which knows nothing of admissions.

**Tried and undone.** While a knock was unanswered, the wait was dated by a member's last answer. That mended two searched calls. But knocks are 3.5 s apart, to spare the server, so a blip of 2 s or a lossy line made a visitor say `disconnected`. A fix needs knocks that are cheap enough to send more often.

**Test.** `KnownIssue.OneWhoMissedItsAdmissionAndGetsNoAnswerDoesNotSayThatItWaits` is an expected failure.
