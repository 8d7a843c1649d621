# After going back to 0.3.0, a second upgrade never resumed

**Found by** independent testing of upgrades, as a fault of [marks for every member](backup-from-before-the-upgrade-passes.md).

**How it showed.** Three members try this release for two meetings, put back their copies, meet under 0.3.0 and upgrade again. All three folders count as old, and the call waits for ever.

**Cause.** The marks were of the trial, which had got further in terms, and 0.3.0 does not move them. Nothing told a copy from before the upgrade from one that had been used since.

**Fix.** The mark also holds where the earlier release's folder ended when this release took it over. Such a folder that ends later has been written by that release since, so
the trial's branch has been given up, and the mark starts afresh. The untouched copy still counts as old.

**What was rejected.** Ignoring marks for councils of three. A pair or a lone host would still be stuck, and three untouched copies would use the trial's indexes again.

**What is left.** That also let [a later backup pass](later-backup-passes-for-going-back.md), so the rule now holds only for three voters or more, and for 0.1.0.
A crash between the second upgrade's first write and its mark leaves that one folder counted as old. Deleting the mark frees it.

**Tests.** `GoingBack.*`, for one, two and three members. `FoldersThatTheEarlierReleaseHasUsedSinceGoOnOnce` failed before.

**Cost.** A few bytes in the mark.

**Later.** Support for going back to 0.3.0 was removed with its tests, since it served only old programs. A folder that is behind its mark is an old copy, whichever release wrote it, until the mark is deleted.
