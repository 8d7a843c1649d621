# `create` printed no link

**Found by** a test from outside.

**How it showed.** At 5% loss, one `create` in ten exited 0 without `link`, which no later command gives.

**Cause.** It left as soon as its orders were stored, without waiting for the servers to name their page.

**Fix.** It waits until one has named a page, or all have said that they serve none.

**Tests.** `test_create_waits_for_a_link_whose_datagrams_were_lost`.

**Cost.** If three servers have no page and one is down, `create` takes about 2 s.
