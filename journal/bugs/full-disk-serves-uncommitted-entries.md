# A full disk served entries that were never committed

**Found by** independent testing of the log on real processes.

**How it showed.** A host that was cut off wrote three lines to its own disk, and the disk then filled. The others
elected a host and talked on for 300 kB. Members who woke from a sleep and fetched from the old host applied its three
lines, where everyone else had other events, in one history. They never caught up.

**Cause.** The old host replaced the three entries in memory, but could not on disk. To bound its memory, a store whose
writes fail forgets what a snapshot covers. From then on the archive answered fetches from the disk, and took whatever
lay at a committed position for the committed entry.

**Fix.** A read is cut at the lesser of `durable()` and the commit, as both stood when the read was asked for. Cutting
it when the answer is sent would not do: a read returns 128 kB, its answer is paced, and an uncommitted tail may be
replaced and committed meanwhile, on a sound disk too. That second way was found by reading, and has no test of its own.

## The same mistake elsewhere
| where | what happened | now |
| --- | --- | --- |
| The gap that such a disk is left with | The store took it for written, so it was never filled. The member could be a voter again, and lack acknowledged events that a returning member needs | The gap moves `oldest()`, so a voter fetches it like the entries before its snapshot. What lies before the gap is still served |
| A newcomer whose first write fails | It applied events with nothing in its folder. After a crash and 30 s it passed for a newcomer again, and could skip events | It applies nothing until a write succeeds, and stops with the cause after 30 s |

**Tests.** `tests/log/failed_writes_test.cpp`, each with a full and a hung disk. All failed before the fix.

**Cost.** A newcomer whose disk fills between its start and its first write is not in the call until there is room. A
voter with a gap fetches again all that came before the gap, since it keeps one boundary and not a list.
