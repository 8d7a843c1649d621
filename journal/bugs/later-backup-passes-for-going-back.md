# A later backup of 0.3.0 passed for a folder that was used after going back (open for three voters)

**Found by** our own reading of [the fix for a second upgrade](second-upgrade-never-resumes.md), which caused it.

**How it showed.** This release opens an early backup of 0.3.0 and meets. A later backup of 0.3.0 is then put back. It replaced the mark, and used that meeting's indexes again.

**Cause.** Any folder of 0.3.0 that reached further than the one that was upgraded counted as written since.

**Fix.** Release 0.3 resumes one or two voters only under a new history, which it names by the clock. So a folder that it has really used since is beyond the mark, and needs no exception.
The exception now holds [unless the folder itself shows that](going-back-leaves-a-mark-that-ends-the-call.md) its history has had at most two voters since the upgraded one.

**What we got wrong.** The first test let the earlier release's call simply go on, where going back restarts it. So one or two voters seemed to need the exception too.

**What is left.** Take a folder E of three voters that this release has opened, and a folder L of 0.3.0 that goes on from E in the same history. Whether 0.3.0 wrote L before the trial or after it, L's bytes are the same: no
entry has a time, and 0.3.0 does not touch the mark. The times of the files are those of the copying. So either L passes in both stories, or three who went back never meet again. It takes an old backup
opened first, and then a second one of the same meeting.

**Tried, and undone.** No exception at all. The later backup of three was then refused, and so were the newest folders of three who had gone back, in three stories of `GoingBack` and `GoingBackAlone`. Those calls never resume.

**Tests.** `LaterBackup.IsOldToo` and `LaterBackupOfThree.IsOldIfItsHistoryBeganBeforeTheTrial`, which failed before. For three members the first is an expected failure.

**Cost.** A folder counts as old after a second upgrade if the clock was set back past the trial. Deleting the mark frees it.

**Later.** Support for going back to 0.3.0 was removed with its tests, since it served only old programs. No folder passes its mark now, so `LaterBackup.IsOldToo` holds for three voters too.
