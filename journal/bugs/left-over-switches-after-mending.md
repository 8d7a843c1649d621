# A left-over file of switches won after a folder was mended

**Found by** independent testing of the fix for mending a folder of release 0.3.

**How it showed.** A user tried this release, went back to 0.3.0 and switched the microphone off. After the next upgrade the database was damaged and mended, and the microphone was live.

**Cause.** The trial's `switches` said on. It was distrusted only beside a database of 0.3, and one that SQLite refuses did not say which release wrote it.

**Fix.** Whoever finds the damage switches both off unless this release wrote the database last. Most damage spares the header, which says so. For the rest, this release notes the folder's own modification time in
`switches` as it closes it. Any use of the database makes and deletes a journal, which changes that time.

**What failed.** Switching both devices off at any damage. That also silenced every member who mends a folder of this release, which the trial `bad_folders` rightly caught, so we undid it.

**What is left.** A database of 0.3 that is deleted before this release has seen it leaves nothing to judge, and `switches` counts.

**Tests.** `test_a_left_over_file_of_switches_switches_nothing_on_after_mending`, which was an expected failure, and `DamageBesideSwitches.*`.

**Cost.** One small write at closing. If the header is destroyed after a crash, or in a copy that did not keep its times, both devices are off after the repair, with a warning each.

**Later.** Support for going back to 0.3.0 was removed with its tests, since it served only old programs. The stamp is gone. A file of switches stands beside a damaged database, and without one both are off.
