# Under `members`, a host never gave three emptied servers the log

**Found by** a test from outside, of restores.

**How it showed.** In a call's second meeting, three servers came back with only the key. Chat went on, but they stored nothing, so the next meeting needed a reopening. One of three that was restored to go on alone could do the same.

**Cause.** A host opens the record again only once it has lost its office there. Three empty servers accept its old certificate, and wait for a base that nobody has. A lone one rejects a certificate of three. Neither unseats it, and it ignored being stuck at servers that did not admit it.

**Fix.** A host that is stuck at servers which have lost the call resigns there, and so reopens it.

**Test.** `MembersAndThreeServers.EmptiedOnesAreGivenTheLogInALaterMeetingToo`.

**Cost.** None.
