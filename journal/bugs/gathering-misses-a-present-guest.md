# A reopening missed what a present guest held, in two cases

**Found by** a test from outside, of the fixes to reopening.

**How it showed.** A guest who had missed the moderator's promotion gave her nothing, so the server kept a gap. And a chair who took a call back from a kicked reopener lacked a guest's later line.

**Cause.** A member judged the asker by its own, older ledger. A moderator who took a call back stood without gathering, and the guest had by then stopped as forked.

**Fix.** The ledger keeps signed promotions, and a canvass shows the chain of them that leads to its sender. Members follow a server's new key on the same proof. Taking back now gathers too, and a member waits if the other branch rests on a kick that the server lost.

**Test.** `tests/process/test_gathering.py`, `Gathering.TakesFromAGuestWhoMissedThePromotionsOfTheReopenerAndHerSponsor` and `AKicksHolder.*`.

**Cost.** A snapshot grows by 114 bytes for each promotion. Snapshots of 0.5.0 have none, so a promotion that one covers cannot be shown.
