# The manual's TURN fails in a cloud and on port 443

**Found by** a test from outside, of the operator's steps.

**How it showed.** On a machine whose public address is mapped to a private one, TURN relayed nothing. Enabling port 443 took coturn down.

**Cause.** coturn offered its private address. Debian runs it with no right to open a low port.

**Fix.** The manual sets `external-ip` from the DNS, and the package has a drop-in that grants that right. Without that line it now works too: a rendezvous behind a NAT tells pages its private address and the one that TURN's name has, and they put the second for the first. That lookup at first held up a start for 20 s if the name service was silent (`test_a_start_waits_for_no_name_of_turn`).

**Test.** `test_coturn_opens_port_443_with_only_the_rights_that_the_sample_gives`. `AnOffer.NamesARelayBehindANatByItsPublicAddress` covers the page. Both ways were checked with a browser and coturn behind a one-to-one NAT, which CI does not repeat.

**Cost.** A server whose public address changes needs that line changed.
