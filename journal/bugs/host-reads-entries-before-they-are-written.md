# A host read fetched entries before its disk had them, and gave the keeper up

**Found by** `RandomFaults.BreakNoPromiseWhileTheKeeperFailsToo`, at seed 8104865 as GCC draws it. It was the one failure in 7,500 seeds.

**How it showed.** Under `members`, the keeper had missed the end of an earlier meeting. The host had joined since. It never sent the keeper anything, so the call stopped for good once it needed the keeper's vote. Nothing was lost.

**Cause.** The host fetches the missing entries from other members, and then reads them from its own disk. It read as soon as the last one had come, before the write had ended. The read found nothing, which passed for a disk that lacks them.

**Fix.** No older entry is read while one waits to be written. A reopening reads its disk in the same way, and now waits too.

**Test.** `Seats.AKeeperThatMissedAMeetingsEndCatchesUpFromAHostWhoJoinedLater`, which failed before.
