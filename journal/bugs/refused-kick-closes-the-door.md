# A kick that was refused after an `end` closed the door

**Found by** a test from outside, under random load.

**How it showed.** Every later meeting had a lobby, with no event to show for it.

**Cause.** The host judged the kick by a ledger that lacked the `end` just before it, and logged a new code with it.

**Fix.** A kick waits for an uncommitted `end`, as for anything else that bears on its verdict.

**Tests.** `DoorAfterAnEnd.IsNotClosedByAKickThatWasRefused`.

**Cost.** None.
