# A microphone that was switched off was live after a crash

**Found by** independent testing with a disk that was full for a second, and then with a kill right after `acked`.

**How it showed.** The switch was acknowledged, room was made, the log caught up, and after a crash the member was heard. A new invite was lost in the same way,
which locked the member out. On a sound disk, a kill just after `acked` did it in up to 4 of 10 tries.

**Cause.** The profile was written once, behind the log's writes, and a failure only gave a warning. `acked` did not wait for it.

**Fix.** `FolderKeeper` keeps the profile pending until it is written. That alone would still lose a switch to a crash *while* the disk is full or hung. So the
switches have a file of their own, of constant size and overwritten in place, by a thread that never syncs:

| fault | why off stays off |
| --- | --- |
| A full disk | Overwriting needs no room. Where it fails all the same, the file is cut to nothing, which reads as all off |
| A crash | The session waits for that one write, up to 100 ms, so the library and the page are covered too |
| A hung sync | The write is in the page cache, and was queued behind no sync |
| A power cut | `acked` waits for the sync. After 1 s it comes with a warning instead |

Starting with everything off after any crash would need no write at all. It would also silence every supervised speaker for good.

## The same mistake elsewhere
The note of the last `start` was never synced. An identity could not be made on FAT, which has no hard links; it is now renamed into place there.

**Tests.** `test_a_switch_outlasts_a_crash_while_the_disk_is_full`, `..._hangs`, `test_what_a_full_disk_refused_is_stored_once_there_is_room` and
`test_a_disk_without_hard_links`. No test cuts the power, and FAT is imitated by a `link` that fails.

**Cost.** One more file and one more thread. The answer to `devices` takes a sync.
