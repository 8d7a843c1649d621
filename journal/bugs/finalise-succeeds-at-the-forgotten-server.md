# `finalise` succeeded at the server that was forgotten

**Found by** a test from outside.

**How it showed.** Two servers had been upgraded. At the third, `finalise` exited 0.

**Cause.** A server that was finalised at its own release skipped all checks, and a partner that was not heard counted as done.

**Fix.** The command always needs fresh answers from both partners, which must run exactly its release. That also replaces its sleep of 4 s.

**Tests.** `test_finalise_asks_the_other_servers_even_if_this_one_is_finalised`, and `test_finalise_fails_at_the_one_server_that_was_not_upgraded`.

**Cost.** A repeated `finalise` fails while a server is down.
