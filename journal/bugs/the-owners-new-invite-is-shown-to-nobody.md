# The owner's new invite was shown to nobody

**Found by** a test from outside.

**How it showed.** `order replace_invite` exited with 0 and printed nothing. The stored invite then let nobody in, and between meetings nobody had the new one.

**Cause.** An order returned nothing.

**Fix.** The command prints the call as `create` does. The library has `replace_invite` and `lh_replace_invite`, since `give_order` cannot return anything without breaking programs that are linked against it.

**Cost.** `give_order` refuses that order, and names the function to use.

**Tests.** `test_the_owner_learns_the_invite_that_replaces_the_old_one` and `Library.AnOwnerCreatesACallAndOrdersFromOutsideInBothLanguages`.
