# The link gives no page while one rendezvous hangs

**Found by** a test from outside, of three servers behind Caddy.

**How it showed.** A guest whose DNS listed the hung server first waited without end, though the other two kept the meeting going.

**Cause.** The sample passed a request on only after an error, and Caddy waits for an answer for ever.

**Fix.** The sample gives its own rendezvous 3 s, and then passes it by for 10 s.

**Test.** `test_the_page_comes_from_a_partner_while_the_rendezvous_hangs`.

**Cost.** None.

## Firefox and a dark machine (open)

If the first address answers nothing, Firefox 153 never tries another. Its log shows two connections to that address, 250 ms apart, and the same again after 90 s. There was no page after 300 s. In a run of 60 s, neither live machine got a packet from it. To them that is a day without a guest, so no server, proxy or page can help.

| idea | result |
| --- | --- |
| Make it give up sooner | `DnsAndConnectSocket.cpp` shortens the second connection's wait only once an earlier one to that host has succeeded. A guest's first visit has none. |
| HTTPS records in the DNS that name the three | Tried behind Caddy. It asked for them, and had no page after 60 s. |
| `network.http.happy_eyeballs_enabled` | Tried, with no page after 60 s. It is the guest's setting anyway. |
| A service worker | Not built, since a first visit has none. |
| A link to one server's own name | Not built. It fails for every guest when that server dies, and not for one in three. |

Only a DNS that drops dead addresses helps. The expected failure `test_firefox_gets_the_page_though_one_address_is_dark` also checks that no packet arrives.
