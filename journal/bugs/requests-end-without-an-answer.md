# Requests and unsaved lines end without an answer

**Found by** a test from outside, of the page and the library.

**How it showed.** A chair who left during an outage heard nothing of her waiting kick and lock. The line of an author who had crashed stayed "not yet saved" for good. A dropped member whose missing events nobody had was never let back, and its line was never answered.

**Cause.** There were only two answers, and neither is true of a request that was sent: a lost request and a lost answer look alike. For the same reason a member refused any snapshot that knew its run.

**Fix.** A third answer, `unknown`, ends such a request, at a leave or where a snapshot hides its verdict. A member takes that snapshot, and learns its own standing from it. An unsaved line gets the fate `unknown` when its author is dropped or this peer stops, and `saved` or `lost` still follows if that becomes known.

**Not taken.** A `refused` with a flag would end the wait of programs that know only two answers. But they would take it for a promise that the request never applies, and a server that was only paused still stores it.

**Cost.** One more event in JSON lines, and two in the library.

**Tests.** `Unsaved.ALeaverIsToldThatTheFateOfWhatItSentIsUnknown`, `.TheLineOfAnAuthorWhoIsGoneForGoodDoesNotWaitForEver` and `LostDisk.ADroppedMembersLineIsAnsweredThoughNobodyHasWhatItMissed`.
