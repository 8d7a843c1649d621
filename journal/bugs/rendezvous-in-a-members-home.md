# Nobody got in through a rendezvous in the organiser's home

**How it showed.** The server's port was forwarded, and the organiser reached it by its local address. Guests were told of a firewall.

**Cause.** The server listed her at 192.168.1.2, and she took herself to have no NAT, since it saw her at her own address. An
[earlier fix](rendezvous-on-the-hosts-machine.md) covered only a server on her own machine, and only its replies.

**Fix.** A peer that the server sees at a public address takes a private entry to stand for the server's own public address, in
introductions too. The port is right if the router keeps ports. If it does not, a port hunt finds one: she stops claiming to have no NAT
as soon as she hears of a member outside, and the first member outside who sees her gives her the address for her card.

A proxy that hides every caller's address leaves nothing to work with, so that case is only explained.

**Tests.** `test_a_rendezvous_in_a_members_home_serves_those_outside`, with either member at home and with both kinds of router,
and `test_a_rendezvous_behind_a_proxy_is_named_as_the_cause`.
