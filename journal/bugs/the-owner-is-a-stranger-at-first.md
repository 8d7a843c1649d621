# The owner was a stranger until its first visit

**Found by** a test from outside.

**How it showed.** In a call of `start --owner`, one kick or a lock shut the owner out, and so did a guest named "(owner)". It could not reopen the call from a backup either.

**Cause.** The ledger learnt the owner's id from its first join.

**Fix.** The ledger takes that id from the deed. The owner passes any door with any invite that the call has had, and moderates before it has joined. Hosts give its name to nobody else.

**Tests.** `test_an_owner_who_has_never_joined_passes_any_door` and `…_reopens_from_a_backup`. They replace a test that asserted both refusals.

**Cost.** No guest can be named "(owner)".
