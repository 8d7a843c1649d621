# An expired grant admitted a sleeper to a later meeting

**Found by** a test from outside.

**How it showed.** A laptop that had been dropped woke during the next meeting. Its long-expired grant let it in as a moderator.

**Cause.** A run that had once been in the call was never asked for a live grant again.

**Fix.** A knock says for how long its run was out of touch. A run needs no live grant if it stayed in touch, or if it comes back to its own meeting within ten minutes. It judges itself in the same way before it stores or shows what it has fetched.

**Tests.** `People.AnExpiredGrantAdmitsNo…`, three stories. Two more show that a service, and someone who waits alone through an outage, still outlast their grants.

**Cost.** After a longer break, a member whose grant has expired must sign in again. Release 0.6.0 does not say how long it was away, so it is refused only for a later meeting.
