# An admitted guest goes on saying that it waits

**Found by** the search.

**How it showed.** Its offer was lost in an outage, and it said `waiting` or `joining` through 6 s without media.

**Cause.** It dated its wait by the last word of the rendezvous, which knows nothing of admissions.

**Tried and undone.** At first the wait was just dated by a member's last answer. But knocks were 3.5 s apart, so a blip of 2 s or a lossy line made a visitor say `disconnected`.

**Fix.** That pace is needed only by a full lobby, whose letters must leave a server room for returning members. So each answer now names the pace that the lobby allows. Up to 28 visitors knock every second, and date their wait by the last answer. The rendezvous' word counts only once it has settled that nobody is inside.

**What is left.** A larger lobby dates its wait as before. With 100 visitors, any bound that was tried made a blip disconnect some: `KnownIssue.OneWhoMissedItsAdmissionFromACrowdedLobbyDoesNotSayThatItWaits`.

**Cost.** The answer has one more field, and a small lobby sends 3.5 times as many letters. If everyone inside vanishes, visitors say `disconnected` until the rendezvous forgets them.

**Tests.** `Knocks.*`, and calls 481516:1648, 730102:3298 and 730102:4232 of the search.
