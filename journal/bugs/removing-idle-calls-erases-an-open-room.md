# Removing idle calls erased a room that was open

**Found by** a test from outside.

**How it showed.** `records --remove`, soon after one server's return, erased an always-open room on all three servers and threw out its tabs.

**Cause.** Only the asked server's own connections counted, and a member that has a quorum may take a minute to come back to the third. A call also counted as idle from its last write, however long it had had a host since.

**Fix.** Before each batch is removed, both partners are asked which of its calls are in use there. A partner answers only while it serves, and once its own members have had time to return. A call is now idle from its last write or from when its host was last heard, whichever is later.

**Tests.** `OpenRoom.*`, and `test_a_call_whose_member_reaches_only_the_other_servers_is_not_removed`.

**Cost.** A round trip for each batch, which is now 48 calls of each shard and was 64. The command is refused while a partner runs 0.6.0. A head has one more extension.
