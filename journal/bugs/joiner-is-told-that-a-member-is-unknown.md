# A peer that is still joining says that a present member does not exist

**Found by** a test from outside, of recorded calls.

**How it showed.** `transfer_host` or `move`, sent at `ready`, was refused with "no member has that name" if the join took over 500 ms.

**Cause.** `NameWait` looked in a roster that is empty until then.

**Fix.** It waits as for a newcomer, and then says that this peer has not joined.

**Test.** `test_a_peer_that_has_not_joined_does_not_call_a_member_unknown`. The fix has no cost.
