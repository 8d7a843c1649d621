# Ctrl-C on a waiting member let its next run host alone

**Found by** independent testing of the log.

**How it showed.** A crashed member came back alone and rightly waited. Its service was restarted, and the next run hosted from
its stale log, so a line that the other two had acknowledged was lost.

**Cause.** The folder noted that the last run had "left in good order" whenever it ended by a signal, whether or not a leave was ever
logged. The roll call let such a member go on alone.

**Fix.** A truer note would not have helped, since a real early leaver is just as stale. The core is no longer told how the last
run ended, and [going on only by election](early-leaver-drops-acknowledged-events.md) has no use for it.

**Test.** `WeeklyMeeting.LeavingWhileItWaitsChangesNothing`.

**Cost.** None beyond that rule's.
