# The search's wrong answers, traced

Each of these was one call of `lanternhall search`. They are given as seed:call.

## Two roots among pages (770302:403 and 870, with pages)

In both, a page that was the root or the host changed networks while the servers were down. A page cannot connect to anyone without a server to carry its offer, so it was alone. A root that hears nobody falls silent, but only while it has children. Once their slots had run out it counted as a root without an audience, and sent beacons again.

Such a root now steps down when it has heard no member for 2.5 s and no server answers. The first form did not ask about the servers, and a member that came back to an empty call then had no root for 6 s. So it also takes the role back if the servers return and it still finds nobody.

Both calls still count as `orphaned`, and the member says `disconnected`. The checker takes a known address for a path, which is true of programs and not of pages. It was left as it is.

## A visitor who said `waiting` for 6 s (770301:5994 and 4342)

The keeper stored `door lobby` just as every member died. A newcomer learnt of the lobby and moved to the door's room, whose first lists were empty. An empty lobby is a reason to wait, so that restarted its 5 s. A second later the lists showed the dead members. An empty list now counts for good only once it has lasted 3 s.

The checker still blames the call for keeping these visitors out, because it knows only of orders that some member has applied.

## A relay with too many children (770301:688 at 6a65ae84)

The call passed on later code only by chance. With its scenario and 240 other seeds, 21 calls failed. Every link of a region got 35% loss, 60 ms more delay and a cap of 540 kbit/s at once. Under such loss the longer route shows in several steps, and passes for a queue that all members share. For 5 s after that, the controller took any queue for the crowd's, and a crowd never lowers the room for children.

| change | `overbooked` in 240 calls |
| --- | --- |
| None | 22 |
| A queue that has shown only on the way out for 600 ms gets a trial | 11 |
| The same after 300 ms, which was kept | 8 |

In three of the four that were read afterwards, the relay was sending less than its cap for most of the 3 s, because it had given way to the supposed crowd. Nothing on its link then shows that its children would not fit.

## Two roots for 4 s (88003:2448 at 6a65ae84)

This one is only partly traced. The old root was behind a symmetric NAT. Its child changed networks while the lone server was down, lost it, and became a second root. The one member who could reach both was asleep, and woke just then. It heard both roots from that moment, but the introduction that it owes them took 4 s instead of 1.3, and we did not find why. With the same scenario and 600 other seeds, no call has two roots, either at that commit or on today's code. So the cause may remain.

## Late speech that nobody reported (770302:541 with pages)

A member said `disconnected` only when all speech was a second late. Behind a full queue of 500 ms it is lost just the same. But a member on a long path, such as a satellite's, plays later and loses nothing, so 400 ms cannot be the limit for all.

| what counts as a queue | verdict |
| --- | --- |
| Any standing delay on the way from the parent | Three stories failed, in which every route grows longer |
| Any lag that this member, its parent or the root states | A route that grows longer step by step passes for a lag |
| **150 ms on the way from the parent and none on the way back, or a lag of that length at the root** | Chosen |

A queue at a relay further up, or at the speaker, is still reported only at a second.

## What else the search finds

These are all the failures of seeds 770301 (10,000 calls) and 770302 (1,000 with pages) at f78a3af7.

| cause | calls | whose |
| --- | --- | --- |
| The keeper stored a kick or a closed door as its author died, and no member applied it | 770301: 3320, 4342, 5994, 6785 | The checker's. The call obeys an order that the checker never sees |
| A lone server holds ballots for 4 s after its start | 770301: 1527, 2426, 9330 | The election's |
| A visitor stays out for some seconds after a host is back, or a newcomer is slow to be let in | 770301: 178, 6199. 770302: 51, 753 | Not traced |
| A thin link is filled by checks of new connections, at 28 kbit/s each way for every open attempt | 770302: 72, 501, 541, 806, 858 | The links' |
| A thin link is filled by greetings, trains and audio | 770301: 5569, 9309. 770302: 429 | The links' |
| A page has changed networks while no server can carry its offer | 770302: 403, 870 | The checker's |
| A member behind a symmetric NAT loses the one relay that it could reach | 770302: 253, 441 | Not traced further |
| 35% loss and 300 ms more delay, with the host roaming | 770302: 337 | Not traced |

### Six of those calls, read again at 87c52bc2

Calls 6785 and 4342 now pass. In the other four, each member that lacks a host says `disconnected` within 5.1 s or is rightly `waiting`, and no event is lost. All four still count as `orphaned`, and the checker was left as it is.

| call | what happens |
| --- | --- |
| 5994 | Only the keeper has stored the lobby, as before. The newcomers say `waiting`, and then `disconnected` 5 s after their start. |
| 3320 | The keeper had not stored the kick after all. Its target holds it as an unsaved order, and so leaves hosting to others for 3 s, after a lone server's 4 s. |
| 6199 | A visitor is admitted, but has no path to anyone before all leave. The end of the meeting empties the lobby, and the checker still counts her as admitted. |
| 178 | No order is involved. The newcomer's uplink loses ten datagrams in a row, and it acts on none of the server's answers for 7 s. The trace does not show losses on a downlink, so a burst there is only the likely cause. |
