# A run that was kicked and unbanned says that it left

**Found** by a test from outside.

**How it showed.** A bot was kicked and unbanned while offline. It then said `left` and exited with 0, so nothing restarted it.

**Cause.** An unban makes a guest who has left. A deletion kept the bot from reading its kick, so it had only the host's answer.

**Fix.** A run that never asked to leave takes that answer for a kick.

**Test.** `Unban.DoesNotTellARunThatMissedItsKickThatItHasLeft`, which failed before.

**Cost.** None.
