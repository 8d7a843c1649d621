# A peer could not start on an odd drive or in a hardened service

**Found by** independent testing of the places where people run a recorder or keep a folder.

| how it showed | cause | fix |
| --- | --- | --- |
| No start on FAT through FUSE | A new file needed a hard link, or a rename that takes flags | With neither, it is renamed under a lock on its folder. A drive may also lack modes, or a sync for folders |
| No start without netlink | The watcher of addresses required its socket, and so does `getifaddrs` | The addresses are then those of the default routes, looked at twice a second |
| A player never got a still screen under `ProcSubset=pid` | Players were looked for in `/proc/net` | They are looked for in `/proc/self/net` |
| A read-only identity of mode 440 was refused | Its mode had to be tightened | That is only tried. There is a warning if every user can still read it |

Each treated a precaution as a condition.

**Test.** `tests/console/test_odd_machines.py` and `BoundSockets.AreSeenWhereProcShowsOnlyProcesses`, which failed before.

**With no `/proc` at all,** or one of processes only whose mounter does not own the network, no player was seen, and one that opened late got no still screen. The reports that go to its RTCP port each second now find it, since a closed port refuses them. `test_a_late_player_gets_it_once_on_a_machine_with_no_proc` failed before.

**Left.** Such a machine takes up to 2.5 s to serve a player, and misses one that is restarted between two reports.
