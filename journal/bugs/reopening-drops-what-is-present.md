# A reopening drops events that someone present holds

**Found by** tests from outside, of restores.

**How it showed.** A guest who had written after the moderator left waited beside her. She reopened without his line, and he exited as forked. A latecomer who hosted lost 38 of the running meeting's 60 lines. A moderator with a long log from a later meeting dropped all 500 of her own.

**Cause.** The reopener asked nobody for newer entries, and for older ones only if it had been at the first meeting. An opening could hold no entry from before its snapshot.

**Fix.** It [gathers](../reopening.md) from everyone present, and the snapshot may come anywhere among the entries.

**Cost.** A reopening takes a few more round trips, up to 2 s more just after a start, and 5 s for a member that is heard but does not answer. The reopener holds the whole log in memory.

**Tests.** `Gathering.*`, `ReopeningUnasked.ALatecomerPassesOnEarlierMeetingsWithoutShowingThem` and `RandomWeeks.*`.
