# A recorder's second empty folder skipped events

**Found by** a test from outside, of recorded calls, once.

**How it showed.** A member that had joined at index 4 lost its folder twice. The second time it began at 87, with no `forgotten`.

**Cause.** A restart ends a notice of recording, so that join entry has an event. Members took any join entry with an event for a new visit, and moved the snapshot that they keep for an empty folder.

**Fix.** Only a `join` event begins a visit.

**Test.** `ARecorderWhoLosesItsFolderAgainAndAgain.GetsEveryEventSinceItsJoin`.

**Cost.** None.
