# A line from late in a long cut is stored in the next meeting (open)

**Found by** a test from outside, of recorded calls. 0.5.0 has it too.

**How it shows.** A guest loses her network, and the chair leaves. After 35 s she writes a line. A newcomer begins the next meeting, her network returns, and the newcomer reads it.

**Cause.** Only lines from before `Solitude::outlasted_at` are refused, so that one typed just after waking goes on. For someone who is awake and offline, that time is the last multiple of 30 s.

**Not tried.** It was found too late for a fix to be checked.

**Test.** `KnownIssue.ALineFromLateInALongCutStaysOutOfTheNextMeeting` is expected to fail.
