# The manual's TURN fails in a cloud and on port 443

**Found by** a test from outside, of the operator's steps.

**How it showed.** On a machine whose public address is mapped to a private one, TURN relayed nothing. Enabling port 443 took coturn down.

**Cause.** coturn offered its private address. Debian runs it with no right to open a low port.

**Fix.** The manual sets `external-ip` from the DNS, and the package has a drop-in that grants that right.

**Test.** `test_coturn_opens_port_443_with_only_the_rights_that_the_sample_gives`. The `external-ip` line was checked once with a browser behind a one-to-one NAT, and has no test here.

**Cost.** A server whose public address changes needs that line changed.
