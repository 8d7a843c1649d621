# A reload drops unsaved lines from the minutes

**Found by** reading the fix that derives minutes from the stored log.

**How it showed.** Chat of an outage whose author left before the servers were back was in the minutes only until a reload.

**Cause.** Such lines are in no log.

**Fix.** A page stores each unsaved line with the index that it followed. A later run puts it there, marked as it was, and drops it if the same line comes again, saved or not.

**Holes in that fix,** found by a check from outside. A later "Aye" erased a lost one, so a loss is now stored too, and a line cannot come again after its author's leave. A deletion has no index, and erased the lines that followed it, so a line's place counts deletions. `MinutesTest` has both.

**Test.** `MinutesOfTabs.KeepEachUnsavedLineOnceThroughReloads`.

**Cost.** A page stores the chat of an outage twice.
