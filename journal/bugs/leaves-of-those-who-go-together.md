# Leaves of those who go together are never logged

**Found** by a test from outside, with no fault.

**How it showed.** Four people wrote a goodbye and left at once. A stranger then found some still listed, and was given their chat.

**Cause.** A leaving host logged its own leave as soon as nobody meant to stay. The others' leaves, which waited behind their goodbyes, then had no host.

**Fix.** The last host goes last. It drops those whose leaves have not come after 2.1 s. It does not log a leave in their name, since a member whose kick waits also says that it is going.

**Test.** `BetweenMeetings.AllWhoSayGoodbyeAtOnceAreSignedOff`, which failed before under `servers`.

**Cost.** The last host's exit waits for the others', within its 3 s.
