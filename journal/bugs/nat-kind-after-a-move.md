# A phone that moved behind a symmetric NAT never returned

**Found by** independent testing behind NATs.

**How it showed.** It stayed `disconnected`, though a restart on the same network got it in within seconds.

**Cause.** It kept "cone" from its home. With one rendezvous and no member in reach it had no second witness to correct
that, and two cones hunt no ports.

**Fix.** A move makes the kind unknown.

**Test.** `test_a_phone_that_leaves_its_wifi_for_a_symmetric_nat_returns`.

**Cost.** After a move, a peer that plain punches do not help within a second may hunt ports where it need not.
