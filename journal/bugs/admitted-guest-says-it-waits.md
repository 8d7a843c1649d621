# An admitted guest goes on saying that it waits

**Found by** the search.

**How it showed.** Its offer was lost in an outage, and it said `waiting` or `joining` through 6 s without media.

**Cause.** It dated its wait by the last word of the rendezvous, which knows nothing of admissions.

**Fix.** While a knock is unanswered, the wait is dated by a member's last answer.

**Tests.** `Door.OneWhoMissedItsAdmissionAndGetsNoAnswerDoesNotSayThatItWaits`.

**Cost.** A visitor whose knocks go unanswered for 1.5 s says `disconnected` until the next answer.
