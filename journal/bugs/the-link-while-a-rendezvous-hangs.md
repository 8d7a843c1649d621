# The link gives no page while one rendezvous hangs

**Found by** a test from outside, of three servers behind Caddy.

**How it showed.** A guest whose DNS listed the hung server first waited without end, though the other two kept the meeting going.

**Cause.** The sample passed a request on only after an error, and Caddy waits for an answer for ever.

**Fix.** The sample gives its own rendezvous 3 s, and then passes it by for 10 s.

**Test.** `test_the_page_comes_from_a_partner_while_the_rendezvous_hangs`.

**Cost.** None. A related fault stays: Firefox waits long for a first address that is wholly dark. No code of ours runs before the page has loaded, so only a DNS that drops dead addresses can help.
