# After going back, the trial's mark ended the call

**Found by** independent testing of [the fix for later backups](later-backup-passes-for-going-back.md), which caused it.

**How it showed.** Members try this release, put their copies back, meet under the earlier one, and upgrade for good. The last leaver's newest folder is "empty or old", and the call never resumes.
It took a guest whose copy ended while the call had one or two voters, or release 0.1.0.

**Cause.** The mark noted nothing for a folder with a small council, since such a call restarts in a later history. But a folder that is behind does not know its call's council, and 0.1.0 has no histories.

**Fix.** The mark always notes where the folder ended, and the later folder decides. One that reaches further replaces the mark, unless its release had histories and its log shows that its last history
has had at most two voters since. Then no restart can be in that part, so it is a backup from before the trial.

**What is left.** A later backup passes in the cases where its bytes may be those of a folder that was used since: three voters in between, a snapshot that hides a change of the council, or 0.1.0.

**Tests.** `GoingBackAlone.*`, which failed before. `LaterBackup.*` and `LaterBackupOfThree.*` hold the other side, unchanged.

**Cost.** One more pass over the entries since the snapshot, at a second upgrade.

**Later.** Support for going back to 0.3.0 was removed with its tests, since it served only old programs. A folder that is behind its mark is an old copy, whichever release wrote it, until the mark is deleted.
