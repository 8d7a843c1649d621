# Groups of servers, and moving a server

## How a page finds its group

A link already names its servers, but not their URLs, and the page must not connect to whatever a link says. So it needs the operator's list.

| option | result |
| --- | --- |
| The first WebSocket names the link's servers, and is sent on | Not built. With many groups nearly every tab pays a TLS handshake at the wrong one, a fifth more than its five. |
| The list inside `index.html` | Not built. It would not work from a static host, or for an application that brings its own page. |
| **One request for `/groups`** | Chosen. It uses the connection that brought the page, while the module loads. |

With the list, a tab opens its three sockets at once, where it used to wait for the first server to name the others. If the request fails, the
tab asks the page's own server, and refuses to go on when the link does not name that one.

At first every link that named no listed server led to the first group. A tester removed the file from the page's server, and a
moderator, told that her call was lost, reopened it there while it went on in its own group. Such a link is now refused if it names three servers, as every later group's does.
Refusing all would have ended the links of a lone server, which may know it by any name.

That left the link of a program which was given only one server of a later group, and it refused released links that call three servers by other names. A name cannot settle it, but a key can: a moderator's log
names the key of the servers that stored it, and each group has its own. So a page whose link names none of its servers looks for the meeting there, but reopens it only under that key.

| option | result |
| --- | --- |
| Refuse unless the servers hold the record | Not built. A call whose members hold the seats has none, and a lone server that has lost its disk could not be reopened. |
| Refuse every such link that has a deed | Not built. `start --rendezvous 192.0.2.1:7100` is in the manual, and its links would end. |
| **Never reopen under another key** | Chosen. A newcomer cannot tell the wrong group from an empty call, so it waits, and is told that the servers may be the wrong ones. |

A new call that finds its group down draws again, so a dead group stops only its own calls.

`start` fetches the same list over HTTPS. Asking by UDP would have needed no new client, but whoever forged the answer would have chosen the servers, and with them the page that learns the link's secret.

The page's name stays with the first group. An authority's challenge for that name is passed among its servers at random, which would not end within ten redirects among 48.

## Sixteen groups against one

Each group had six calls of eight tabs on average, as processes on three crowded cores, and both ran at the same time. The figures are of all servers
together, from the first arrival until 75 s after the last, for each call and second.

| seed | CPU, ms: one | sixteen | messages: one | sixteen | connections: one | sixteen |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 3.44 | 3.64 | 5.2 | 5.7 | 0.35 | 0.31 |
| 2 | 2.92 | 3.50 | 5.2 | 5.8 | 0.33 | 0.31 |
| 3, in which the larger load fell 1.7 s behind | 3.02 | 4.61 | 6.1 | 12.2 | 0.29 | 0.32 |

While tabs arrived, sixteen cost 7%, 9% and 17% more. So the target of a tenth was met on one seed of three. The CPU follows the number of messages, and six calls are too few to give a
mean of those: they had no turnover at all in two of the calm phases. No group does any work for another, but the first serves every page. Most of this cost is fixed: an idle group takes about 10 ms a second.

[A larger run](load-of-tabs.md#sixteen-groups-and-whole-calls), on machines of its own, found that sixteen cost no more than one.

## A test of the manual

`tests/operating/test_growing.py` runs the manual's steps for both on machines that are namespaces, while 40 calls begin and talk. It then wakes the old machine, and
kills a partner. None of 1,372 events was lost, and the longest write and join took 127 and 558 ms, with round trips of 40 ms.

## Fencing a server's old machine

A partner believes any run that echoes its challenge. An old machine that had only been cut off is still trusted, and does not catch up again.
If a stale name then leads one partner back to it, the two form a quorum that lacks what the new machine confirmed with the third.

| option | result |
| --- | --- |
| A placement rises by itself on an empty or copied disk | Not built. A disk that is put back to before a wipe would then be refused for good, though an old disk must be harmless. |
| A command marks the folder | Not built. The mark is lost with the disk, so an empty old machine could not be told from an empty new one. |
| **An option, outside the disk** | Chosen. Each machine keeps its number whatever happens to its store. |

`models/keeper_moves.pml` has 1.4 million states, and needs each of five rules. The last was missing from the plan: a partner with an old disk may
catch up with the old machine first, and learn of the move only afterwards. It must then catch up again.

A partner stores a placement only from a run that has echoed its challenge, so the name must lead there. Otherwise a machine that was started too early would take a working server out.

Partners at first looked a name up only while its server was silent. A tester left the old machine running, and the move never happened. They now look every 20 s.

One case could not be fenced until a pledge became [a lease](serving-on-proof.md#a-pledge-is-now-a-lease). If the old machine was cut off while it held a partner's pledge, and that partner's disk is put back to before the move, the two are in a state that was once right.
A test played this with the real servers, beside a story in which the partner only reboots while the third is away. The two exchange the same datagrams at the same times, byte for byte,
so no rule can refuse the one and allow the other. To refuse both would make every reboot beside a dead server an outage, which [pledges](pledges.md) exist to prevent. A pledge that expires would not help, since
the move can be quicker than a reboot. So the operator's last step of a move, to wipe the old machine, is what ends this risk.
