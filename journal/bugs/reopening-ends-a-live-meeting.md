# A returning moderator's `reopen` ends the meeting that the others never left

**Found by** a test from outside, of the fixes to reopening.

**How it showed.** Guests heard each other through a long outage. The chair came back and reopened the call, and they were told that a new meeting had begun.

**Cause.** A winner that has yet to join judged by the keeper's silence alone.

**Fix.** The answers that she gathers say whether the meeting has gone on, and she goes by them.

**Cost.** None.

**Test.** `AModeratorWhoReturnsToReopen.EndsNoMeetingThatTheOthersNeverLeft`.
