# Idle connections held up a scrape

**Found by** independent testing of the operator's tools.

**How it showed.** Behind 40 connections that said nothing, `/metrics` took 17 s, and behind 60 it took 30 s.

**Cause.** The HTTP library gives a connection one of its pool's threads at once, and waits a second for the request. The pool had two.

**Fix.** Each connection has a thread of its own, up to 128. The demo's page is served in the same way.

**Test.** `test_idle_connections_hold_up_no_scrape`, which failed before.

**Cost.** A thread is started for each request. Each 128 idle connections still cost a scrape a second.
