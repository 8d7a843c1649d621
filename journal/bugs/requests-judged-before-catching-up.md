# Requests were judged, and orders aimed, before their run had caught up

**Found by** tests from outside.

**How it showed.** A ballot that was sent just after a restart was told that the open vote was not open. A deletion that a restarted chair asked for while offline erased a line that was acknowledged 10 s later. Her kick banned a later namesake, and her `promote`, `close_vote` and `end` could fall on later targets too.

**Cause.** A ballot was signed against the ledger at once, though the ledger was still empty. An order did the opposite: it took what its author "had seen" from the ledger at signing, when that had caught up.

**Fix.** A ballot is signed when its turn comes and the ledger is known to show its vote. `Sighting` binds an order's target, a deletion's range, a closing's vote and an end's meeting to what the folder held. Other orders still name the position at which they are signed, or they would lapse at the start of each meeting.

**Cost.** Such an order is refused if its object has changed since the folder was written, and must be given again. With an empty folder it still means whatever it finds.

**Tests.** `stories/early_requests_test.cpp`.
