# `sleep` was never answered if an address went away

**Found by** independent testing of the JSON lines.

**How it showed.** A VPN's address goes when the system announces a suspend. The peer then took up its duties again, and
`ready_to_sleep` never came.

**Cause.** A wake, a change of address and the request `network_changed` all ran one function, which ends a sleep.

**Fix.** A change of address only looks for paths (`Peer::look_for_paths`). A wake or the request ends the sleep.

**Test.** `test_an_address_that_goes_away_does_not_end_a_sleep`.

**Cost.** A program that sends `sleep`, and whose machine then does not suspend, must send `network_changed`, as the manual
already said.
