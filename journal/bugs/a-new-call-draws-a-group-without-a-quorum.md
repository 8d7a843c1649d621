# A new call drew a group that had no quorum

**Found by** a test from outside.

**How it showed.** `start` drew a group of which two servers were down, and waited there, although another group was sound.

**Cause.** One server's answer to `/groups` counted for the whole group.

**Fix.** A quorum of the group's servers must answer `/healthz`.

**Tests.** `test_a_new_call_passes_over_a_group_that_has_no_quorum`.

**Cost.** One more request before a call starts.
