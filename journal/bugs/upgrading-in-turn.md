# The upgrade of three servers never gets past the first

**Found by** a test from outside, of the operator's steps.

**How it showed.** The manual said to wait for each upgraded server. The first never answered, and blamed the key and the network.

**Cause.** The servers' protocol had changed, and a partner's datagrams of the old version were dropped as malformed.

**Fix.** A waiting server says that a partner runs another release. The manual says when to upgrade all three together.

**Test.** `test_a_partner_of_another_release_is_named`.

**Cost.** Such an upgrade needs all three servers, or an empty replacement for a dead one.
