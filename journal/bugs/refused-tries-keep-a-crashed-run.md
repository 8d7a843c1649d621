# Refused tries kept a crashed run in the call

**Found by** independent testing of restarts on real processes.

**How it showed.** A member crashed, and started again under another name, which is refused until its 30 s are up. It tried every five
seconds, and was refused for ever. The crashed run never got its `leave`.

**Cause.** The host keeps one record for each member, and began it afresh for each run that it met, the count of silence included. A knock from any
run also counted as a sign of life.

**Fix.** The record carries over since when the run that the log admitted has been missed, until the log admits another. Only that
run's own knocks count for it. The absences that a host tells its heir had the same gap, and left such a member out.

**Test.** `Renaming.RefusedTriesDoNotPutOffTheLeaveOfACrashedRun`.

**Cost.** None.
