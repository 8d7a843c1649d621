# A waking member is told that everyone else is gone

**Found by** a test from outside, of shut lids.

**How it showed.** After 15 s asleep in a call of sixteen, guests were advised to start a new call.

**Cause.** "The rendezvous knows no other member" was inferred from not having been shown one lately, though the peer had not asked.

**Fix.** It is said only after a server has answered this peer's search. Until then the peer says that it is looking for the others.

**Test.** `Status.NobodyWhoWakesIsToldThatEveryoneIsGone`.

**Cost.** None.
