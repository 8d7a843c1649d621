# Two sound servers waited for the third

**Found by** random faults from outside, and by the search. [Pledges](../pledges.md) caused it.

**How it showed.** Events waited if a server crashed within 3 s of another's death, or if one returned after another had died.

**Cause.** No run could trust its disk, so every restart beside a missing server needed a pledge. Pledges were therefore given after 2 s, and each shut the missing server out.

**Fix.** The machine's memory shows that a crash has left the disk whole. Pledges are needed only for reboots, and come after a minute.

**Tests.** `TwoFailures.*`, `SickServer.RecoversAsAnotherDies` and `test_a_crashed_server_goes_on_beside_a_dead_one_unless_its_disk_is_old`.

**Cost.** A machine that loses power between 3 s and a minute after another's death now waits for that one. A container whose `/dev/shm` is new at each start counts as such a machine. Each server leaves a file of 32 bytes there until the next boot.
