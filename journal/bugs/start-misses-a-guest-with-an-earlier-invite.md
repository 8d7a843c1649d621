# `start` made a second call while a guest waited with an earlier invite

**Found by** independent testing of the operator's tools.

**How it showed.** A guest crashes, the founder replaces the invite and leaves last. At the next meeting the guest comes first. The founder's `start` with no folder makes a new call, and the guest waits for good.

**Cause.** `start` asked under the stored secret and the beacon. The guest knows of no replacement, so it is listed under neither, and does not watch the beacon.

**Fix.** Before it takes the call for over, `start` needs one answer from each server under each replaced secret in its profile. It only looks there, so it takes no room and shows its address to nobody who has such an invite.

**What was rejected.** Having every waiting member watch the beacon: that loads the servers for calls that never replace an invite.

**What is left.** A mended folder knows no replaced invite. `join` still returns to the call.

**Test.** `test_looks_for_a_guest_who_waits_with_a_replaced_invite`, which failed before.

**Cost.** A round trip more before a new call, and 200 ms for each further 48 questions. Anyone who waits with a replaced invite makes `start` return to the call, which still does not let a stranger in.
