# Minutes list someone at a meeting that they missed

**Found by** a test from outside, of the minutes.

**How it showed.** A clerk who had missed last week's meeting was in its attendance, if it had an end or a kick. It also hid the last meeting that she did attend.

**Cause.** Those two events note who is present, for a latecomer's sake. They did so from today's list, also while an old meeting was being replayed.

**Fix.** They do so only in a meeting that lists this member.

**Test.** `MinutesOfTabs.ListNobodyAtAMeetingThatTheyMissed`.

**Cost.** None.
