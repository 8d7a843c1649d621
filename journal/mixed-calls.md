# Pages meet native members, on any network

Tabs could meet only tabs, only through the server that served them, and only where UDP got through both NATs. Their connections
carried 100 to 200 datagrams a second, and a feed needs about 450.

## Tracks that grow

A carrier track brings 50 blanks a second in Firefox and 100 in Chromium. Sixteen tracks for every link would cost too much, since
even resting tracks take memory, and CPU in Firefox. So a connection begins with two, whose stock of 400 blanks covers the round trip that more
tracks take. In the story, a feed of 600 datagrams a second that begins without warning loses none.

The first rule counted what was spent while the tracks rested as a shortfall. With eight tracks that alone passes the limit,
so a link would grow to 32 tracks whatever its rate. Only running tracks can fall behind now.

Uplink trains used to be off in pages, which left every tab at the guess of 2.5 Mbit/s. A train now goes if it leaves 128 blanks.

## The native end

| option | verdict |
| --- | --- |
| A fixed ticket on the card, with no signalling | It serves only a member with a public address. One behind a NAT needs the page's address in order to punch. |
| Let the native end pose as a browser behind the `WebRtc` interface | It would have to speak SDP and make up blanks. |
| Move the pairing of tickets into `Dialler`, with two kinds of `End` | Chosen. Retries, replacements and lost tickets are handled once. |

The end behaves as a lite ICE agent, but does not declare that. Its punches are signed checks, so that a page can learn a
symmetric NAT's port from one.

**First tickets.** If a page could name any UDP address, the server would send its bytes anywhere, its own network included. So
the server passes a page's signal only to addresses that it has shown that page. Signals are sealed under the link's keys, so the
receiver need not match addresses, which differ from server to server behind a symmetric NAT.

**Routers without a firewall.** The native end punches with a hop limit, and withholds its public address until it has. That failed
when the two routers were adjacent, since even two hops reached the page's. Every second try now lets the page send first.

Two pages cannot limit hops, so on a retry they time a ticket's round trip and start together. At 20 ms between the homes, the whole test took 12 s for
two Chromiums and 25 s for Chromium and Firefox, in one run each. Doing this on the first try would add three tickets to every join.

Debian's libsrtp uses NSS, which loads two more libraries at run time. `ldd` does not show those, so `tools/bundle` names them.

## TURN

Offering TURN with every connection was the simplest design. But ICE would then relay every link of a symmetric page, even where a member with a public address could
carry them. "Use TURN if nothing has connected for a while" fails too, since a lone host is as unconnected as its unreachable guest.
So a page first judges its own network from its candidates: no public address, or two ports for one socket. Only such a page turns
to TURN after a second. Any other does so after a failed try, and only for a member whom it cannot reach through another.

A page does not claim to have no NAT, even when that is so, because its machine's own firewall may make that claim false.

## The join

These are single joins in Chromium and Firefox, at a 40 ms round trip, on three busy cores.

| step | before | after |
| --- | --- | --- |
| Join pressed, until the member runs | 465 to 642 ms | 38 to 135 ms |
| Join pressed, until the first picture | 1,449 to 1,740 ms | 941 to 1,763 ms |

The gain is from starting the Worker, the module and the WebSockets during the preview. The plan was to prepare connections ahead as well, since a probe
had measured 130 ms for one. In these timelines an offer took 4 to 50 ms, and only a browser's first took over 100 ms to show a candidate. A spare
connection would also have to be renewed before its NAT mapping lapsed, for as long as a member may get newcomers. So the page only opens and closes one connection
during the preview. What that gains by itself was not measured.

With both, the benchmark's median to the first picture is 1.1 s, against a target of 1 s. About 180 ms pass between DTLS and the
join's entry in the log. A meeting's first guest then waits a further 400 to 850 ms after `connected` for a picture, and later guests 130 to 300 ms.
That wait is the next thing to shorten. One join in Firefox at 10% loss showed its first picture only after 8 s, and the cause is unknown.
