# A kick that waits keeps the host from reopening by itself

**Found by** a test from outside, of recorded calls. 0.5.0 has it too.

**How it shows.** A member is kicked in an outage, and over 5 s later the server returns empty or restored. The call waits until a moderator sends `reopen`. Nothing is lost.

**Cause, by reading.** A host reopens by itself only if everyone on the roster answers. The kick's target is shunned, so it has no link on which to answer.

**Fix.** A reopening waits for those who are in the call at the end of the reopener's whole log, and that has the kick.

**Test.** `AWaitingKick.KeepsNoModeratorFromReopeningUnasked`.
