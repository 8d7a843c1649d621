# Who is present, and which orders wait

With the servers down, a call worked until one more ordinary thing happened. A dozen failures had two causes.

## Which orders wait

An order reaches a member in its author's signed list, in the uncommitted log, or both. Neither source can go. The log's copy may have been
acknowledged unheard, and the list is all there is without a host. `WaitingOrders` joins them, and everything else asks it.

| question | choice | why not the other |
| --- | --- | --- |
| When does a list lapse? | After 6 s of a working host without its author | After any 6 s, a shut lid freed the kicked. Only at its author's drop, all chat would wait 30 s behind a kick that nobody can store |
| Who repeats it? | Any member that has heard no round for 500 ms. A neighbour with a later round answers with that | With the author alone, one who restarts never learns it, and one who missed its end holds it for good |
| How is a logged order lifted? | The list names the unmute or unban | To leave the order out cannot be told from an order that the author's earlier run gave |

A lift counts only against its own author's orders, since nobody knows yet in which order two moderators' will be stored.
An order whose author dies within half a second of giving it, in an outage's first 5 s, is in no list. Only the host and its deputies then obey it.

## Who is present

A run that has restarted signs with its member's key, so the only doubt is whether it is an old run whose words are being replayed. Each list and line
names how far its author's log went. A run that had applied the listed run's join is a later one, so `present_run` needs no state and no message.

An epoch's last part was the root's incarnation, which such a run lacks. The position that it came back to is shared with others who restart, so it takes
52 bits of its boot id instead, above every incarnation. Its generations were ordered by the clock alone. A count in the folder alone would fail with an
old copy of the folder, so the count is raised to the clock's seconds. Only both faults at once repeat a generation.

The root still names no such run as its backup, so it takes over by a roll call.

## What the search checks

`search --meetings` draws restarts, crashes, leaves, sleeps, orders and their lifting in an outage, and sometimes the chair's own going. Before the servers return,
each member speaks and writes in turn. All must hear and read it, unless an order waits, which all must then obey. One who has restarted need only be heard if nobody is missing. Afterwards every line's fate is compared with the log.
It leaves out calls with tabs, since a tab that has lost all its connections has no way to exchange new ICE credentials without a server.
