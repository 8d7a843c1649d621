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

## Late speech that nobody reported (770302:541 with pages)

A member said `disconnected` only when all speech was a second late. Behind a full queue of 500 ms it is lost just the same. But a member on a long path, such as a satellite's, plays later and loses nothing, so 400 ms cannot be the limit for all.

| what counts as a queue | verdict |
| --- | --- |
| Any standing delay on the way from the parent | Three stories failed, in which every route grows longer |
| Any lag that this member, its parent or the root states | A route that grows longer step by step passes for a lag |
| **150 ms on the way from the parent and none on the way back, or a lag of that length at the root** | Chosen |

A queue at a relay further up, or at the speaker, is still reported only at a second.
