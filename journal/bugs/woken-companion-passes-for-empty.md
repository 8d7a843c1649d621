# A companion that had only slept was taken for an empty one

**Found by** independent testing of [the fix for an empty companion](companion-is-owed-what-its-host-lacks.md), which brought it in.

**How it showed.** The host of two restarted before it had fetched the early chat, while its companion slept for 7 s. The companion got a `leave` and a second `join`. 5 runs in 5.

**Cause.** A knock that names no log was read as an empty folder. But a run that has joined never names its log.

**Fix.** Only a run that the host's log does not list as present can be empty.

**Test.** `EmptyCompanion.IsNotOneThatOnlySleptWhileItsHostRestarted`.

**Cost.** None.
