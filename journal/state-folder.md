# The state folder

## The problem
`acked` promises that a majority has the event on disk, so a voter's sync is inside every
acknowledgement and every election. It must not stall media, and a failure must never pass for
success.

## The store
One SQLite table of opaque records, written from a thread of its own. Writes that queue behind a
sync share the next one. For 1,000 commits of 100 bytes on ext4 on a busy virtual machine, two runs:

| setting | median ms | p99 ms | bytes written a commit |
| --- | --- | --- | --- |
| rollback journal, `synchronous = FULL` | 1.48, 1.60 | 3.9, 4.2 | 9,088 |
| WAL, `FULL` | 0.37, 0.58 | 1.8, 2.6 | 4,502 |
| WAL, `FULL`, 1 KiB pages: chosen | 0.35, 0.35 | 2.1, 1.4 | 1,389 |
| WAL, `NORMAL`, 1 KiB pages | 0.004, 0.005 | 0.35, 0.12 | 1,389 |

`NORMAL` is the usual advice for WAL, and it is fast because it does not sync at a commit: SQLite's
manual says that only `FULL` makes one durable across a power cut. Under strace, each acknowledgement
follows an `fdatasync` of the journal, and each new file is followed by a sync of its folder.

SQLite's exclusive lock doubles as the lock on the folder, so there is no lock file to go stale.

## What SQLite does not notice
We damaged each file of a killed voter in six ways, and restarted it.

| damage | SQLite by itself | now |
| --- | --- | --- |
| A byte changed inside a record | It checks its structure, not its rows | Each row has a checksum, which also covers its position |
| `state.db-wal` overwritten | It ignores a journal with a bad header | Refused as damaged |
| `state.db` emptied or deleted | It discards the journal and starts afresh | Refused as damaged |
| `state.db-wal` cut short, changed in the middle or deleted | It keeps what precedes the damage | The same |

The last row cannot be told from a torn last write or from an old copy of the folder. That is safe
only because the protocol trusts no restarted disk: the peer counts for nothing until others have
committed its rejoin. In those trials it came back with every event.

## A full disk
A failed write changes nothing, is reported to the core as failed, and is tried again. Each write
says how many records it follows, so a later small one cannot slip in behind a hole. On a full tmpfs
a lone host acknowledged none of 20 messages, warned once, and went on when there was room.

## `start` with a used folder
At first the folder's call always won, so that a supervisor that reran `start` after a crash would
not strand the others. But someone who ran the same command the next day got yesterday's invite and
`disconnected` for ever, because the last voter had left after them. The folder now records whether
its run left in good order: `start` resumes after a crash, and makes a new call after a leave.
That guess was later [given up](bugs/start-made-a-second-call.md), and more [damage is noticed](bugs/damage-passed-for-a-new-folder.md).
