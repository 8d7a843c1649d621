# A woken ex-host made returning members throw away newer logs

**Found by** independent testing of the log.

**How it showed.** A host's lid stayed shut through later meetings. When it opened, the members who were just coming back set their
logs aside for the sleeper's older one. With its voters gone, the sleeper could not even acknowledge, so sometimes nobody had a host at all.

**Cause.** Where two histories met, "the call that is going on" won, and a woken host believes for 1.6 s that it is one. That belief
was enough to destroy the one log that could resume.

**Fix.** No log is given up any more. With [going on only by election](early-leaver-drops-acknowledged-events.md), intact folders always fit each other's histories. Where
they do not, the verdict is drawn from the two lineages alone, so it is the same for every member at any time, and the loser only stops.

**Tests.** `Histories.AHostThatWakesAfterLaterMeetingsCostsNobodyItsLog` plays the story. The verdict is in
`TwoLiveCalls.TheFirstGoesOnWhateverTheirSizes`, `Siblings.TheLaterStops` and
`OldDisk.TheBranchThatKeptLessStopsAndNoFolderChanges`. Their predecessors demanded that the larger call win.

**Cost.** After a machine has been restored, one member of the first branch stops a second of any size. Kicks are no longer carried between branches.
