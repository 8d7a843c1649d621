# Reading a log that was set aside ended the call

**Found by** independent testing of upgrades.

**How it showed.** After the upgrade and a meeting, the last leaver opens her `set-aside-*` folder, as the manual offers. From then on her real folder is "empty or old", and the call never resumes.
No message named the mark.

**Cause.** A member had one mark for a call, and it orders folders by their histories. A log that was set aside is another branch. Resuming it begins the latest history of all, which then is the mark.
If the mark was ahead instead, that log counted as old and could not be read.

**Fix.** A folder named `set-aside-*` has a mark of its own. A peer that waits because its folder is behind the mark says so.

**What was rejected.** Keeping no mark for it: a backup of that folder would use its indexes again.

**What is left.** Only the name tells such a folder. Renamed, it shares the member's mark like any copy. A trial on a copy of a folder rightly leaves the original old, since the copy has acknowledged events.

**Tests.** `test_reading_a_log_that_was_set_aside_does_not_make_the_real_folder_old`, and the message in `test_an_old_folder_is_told_by_the_mark_outside_it`. Both failed before.

**Cost.** One more file of 64 bytes.

The reader's [last word](stale-copys-last-word-stops-the-true-folder.md) could also make the real folder wait, until [such a folder was kept from meeting the call](set-aside-log-meets-a-newcomer.md).
