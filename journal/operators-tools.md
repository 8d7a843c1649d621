# What an operator can see and do

## Suspending a call

An operator who got a report of abuse could only remove calls that were idle, and for good.

| option | outcome |
| --- | --- |
| A file of suspended calls at each server, read like the tokens | It takes three edits, and a replaced server forgets it. |
| The command sends the order to all three servers | A server that is down misses it. |
| **A counter in the call's record, odd while it is suspended** | Chosen. Partners already tell each other how each changed record stands, so the higher count reaches restarted, old and empty disks with no new message. |

The server only refuses. Members leave because the host is told so at its next heartbeat, and each successor is told when it stands.
The command turns the link into the record's id itself, so the server never sees the secret.

## Tokens

The file is read every second, as the certificate is. A signal was the other choice, but someone who forgets to send it leaves a revoked token in force.
A faulty file keeps the earlier tokens, so that a slip does not stop all new meetings. An empty one revokes them all, and does not open the server to everyone.

## Joins and gaps

A server sees no media, so only pages can tell whether meetings work. A periodic report would add to what an idle call costs, which we
are trying to lower. So a page sends one byte for each join and each gap, to one server, and nothing otherwise. The lengths are in four classes, so that a report cannot
be matched with a moment in somebody's recording. A gap is the time for which the page shows that it has lost the meeting. That
leaves out the first half second, and so nearly all changes of parent. It counts what users notice and complain of.

## Webhooks

The server cannot read the log. It did see joins and goodbyes, in the access list, but not members who were dropped, nor whether a change of the
backlog's boundary was the end of a meeting. We let the host say so outright, in a change that bears on no access, in place of guessing.

| where events wait for a backend that is down | outcome |
| --- | --- |
| A queue in memory | It needs a limit, and a restart loses it. |
| A table of its own | It adds a write for each event, and must be emptied. |
| **The journal, with a stored cursor** | Chosen. It costs no write, and has no limit. The reader does decode every row. |

Three servers could elect one sender, but then a wrong guess about a partner's death would lose events. Each sends everything, with ids that agree.

A server does not learn that an entry is committed. It reports a row one to two seconds after syncing it, if the row is still in the log and a partner is heard.

The commonest end of a meeting is that the last tab is closed, and that writes nothing to the log. Hence `meeting.silent`. One server's silence is not enough
for it, since the host may only be cut off from that server. So partners now tell each other whether they hear a record's host.

## The service's one capability

With TLS in the server, the unit had gained `CAP_NET_BIND_SERVICE` and lost `PrivateUsers`, under which a capability does not reach the machine's ports.

Socket activation would give both back, but systemd then holds the ports while the server is down. A browser tries the page's next address only if
a connection is refused, so a server that keeps crashing would swallow a third of all visits. We reasoned this, and did not try it.

The server now binds its two ports before it starts any thread, and gives the capability up. No thread that reads from the network has ever had it.
It listens only once its store is open, so callers are refused until then. `PrivateUsers` stays off, and would now only hide other users' ids.
