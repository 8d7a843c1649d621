# Under a keeper, a second device cannot replace a member who is alone

**Found by** independent testing of `--council servers` on real processes, in every run.

**How it showed.** Ada hosts alone, and joins from a second device with the same identity. It waits and says why, until someone else joins or the first device stops.
That rule protects a council of members. Here the keeper has every event, so the wait is needless.

**Cause.** No link joins two runs of one identity, so the first never hands over, and `Leader::objects_to` objects to the second's ballot like any other.

**Fix.** A host that no member answers gives way to another run of its own identity, unless its log has already replaced that run.

**Test.** `test_a_moderators_link_moves_her_to_a_second_device_while_she_hosts_alone`.
