# A page has no button to take a call back

**Found by** a test from outside, of the fixes to reopening.

**How it showed.** A kicked moderator had reopened the call at an empty server. The chair's state lacked `needs_reopening`, so a page would offer no way on.

**Cause.** The fix that stops a healthy server from asking for a reopening gave this case a wait of its own, which the flag did not count.

**Fix.** The flag is also set when the server says that this member may take the call back.

**Test.** `test_a_moderator_takes_a_call_back_from_one_who_was_kicked` now waits for the flag.

**Cost.** None.
