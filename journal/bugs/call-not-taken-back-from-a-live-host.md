# A call is not taken back while the kicked reopener hosts it

**Found by** a test from outside, of [an earlier fix](healthy-server-asks-for-a-reopening.md), which caused it.

**How it showed.** The chair's `reopen` was refused, with the words that the server had lost nothing.

**Cause.** She learned that her log did not fit only by winning an election, to which he objected.

**Fix.** Where her receipt gives her the right, `reopen` first reads the log, and goes on if that does not fit.

**Cost.** One read.

**Tests.** `test_a_call_is_taken_back_at_once_though_the_kicked_one_hosts_it`.
