# A leap of every clock ends the meeting

**Found by** a test from outside, which passes an hour by skipping the boot clock of every process.

**How it showed.** The host stepped down at each skip, everyone was signed off, and the root changed. Release 0.5.0 went on.

**Cause.** A host took any leap of 30 s for an absence.

**Fix.** [It first asks](../how-long-without-a-host.md) whether the servers and the other members leapt too.

**Tests.** `BetweenMeetings.ALeapOfEveryClockEndsNoMeetingAndChangesNoHost`. `.AMeetingEndsWhileItsHostAndServersSleepThoughAGuestSleptLess` guards the other side.

**Cost.** Up to 1.5 s after a long sleep.
