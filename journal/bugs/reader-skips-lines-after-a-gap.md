# A member from before a gap skipped lines that the server had

**Found by** `RandomWeeks`, seed 56.

**How it showed.** After a reopening, a returning member was told that lines were `forgotten` which the reopener had stored. After a second loss, a guest's folder offered nothing from before its last gap.

**Cause.** Entries can be read only from a snapshot on, and a folder kept only its newest.

**Fix.** A folder keeps the snapshot that follows each gap, as a page already did. Members name those when they are canvassed, and the reopener fetches each stretch.

**Test.** `AMemberFromBeforeAGap.GetsEveryLineAfterIt`, and `RandomWeeks`, which no longer excuses a second loss.

**Cost.** One snapshot on disk and in memory for each gap. What 0.5.0 has overwritten stays lost.
