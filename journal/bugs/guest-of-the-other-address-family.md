# A guest with only IPv6 was told that the members had gone

**How it showed.** The guest reached the rendezvous, and the call's members had only IPv4. It was told that they had gone, or
that a firewall was in the way.

**Cause.** The explanation went by two flags about the last member that was listed, and nothing looked at address families.

**Fix.** `discovery/obstacles` keeps the card and address of everyone who was listed in the last 10 s, and names the families when
this peer shares none with any of them. A private address does not count as having a family, since a bridge for containers has one
too. The same is said of a rendezvous that has only the other family.

**Tests.** `test_a_guest_of_the_other_address_family_is_told_so` and `test_a_guest_whose_address_family_cannot_reach_the_rendezvous_is_told_so`.

**With a bridge.** A machine with only IPv6 and a container bridge still got the general message, since its addresses look like those of a home with both families. The driver now also gives the sources of the default routes, and a family with none counts as lacking. The second test has that case. It replaces an expected failure that gave the core only addresses, which cannot tell.
