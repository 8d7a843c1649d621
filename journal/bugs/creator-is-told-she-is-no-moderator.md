# The creator is told that she is no moderator

**Found** by a test from outside.

**How it showed.** `moderator_link` right after `ready` was refused with "not a moderator".

**Cause.** The session took a roster that was not yet shown for one without her.

**Fix.** A call's creator gets the link at once. Anyone else is told to ask again once connected.

**Test.** `test_an_old_order_does_not_undo_a_switch_from_before_the_join`, which failed at that answer before.

**Cost.** None.
