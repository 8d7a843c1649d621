# A page is a stranger at its server's partner

Found by independent testing of pages on three servers, in every run.

**How it shows.** The server that served a guest's page dies, and her meeting goes on. If she now reloads, she must use a partner's host name, and there she is told
that her name is taken. She gets in under another name. A moderator keeps her rights only with her moderator's link.

**Cause.** A browser keeps storage for each origin, so at the partner she has a new identity, and the call keeps her name for the old one.

**Fix.** Three servers now need `--page-url`, one name with all three addresses, and send whoever opens their own names there. A browser tries the next address when one is dead.
A page's first WebSocket may thus reach any server, so it reconnects under that server's own name. Otherwise it would take the second server for the first, and be left with two of three.

The sample for Caddy passes on certificate challenges, and requests that its own rendezvous cannot answer. Three Caddys on loopback each got a certificate from Pebble, whose challenges all went to the first.

**Rejected, by reasoning.** A service worker would let a reload do without the dead server, but a newcomer's link would still lead nowhere. An identity in the link's fragment would be
passed on by whoever copies the address bar.

**Tests.** `MeetingAtThreeServers.FindsItsFirstServerAgain*`, `test_the_page_has_one_origin_whichever_name_is_asked`, and with real browsers `test_pages_outlive_the_server_that_served_them`.
