# How many sockets a tab holds, and when it tries again

## The problem

Every tab held a WebSocket to all three servers, though most have nothing to say to any. It retried a
dead server every 4 s, and at once after a timeout. For 600,000 tabs that is 150,000 attempts a second,
and all of them arrive within 5 s of the server's return.

## Sockets follow use

The page does not know who is a deputy or an anchor, and need not. A socket opens when the core sends a
datagram to that server, and closes 40 s after the last. The first few datagrams wait for the opening.

An ordinary tab still has one use for a server: a member with no route to it may send it a signal.
There were two designs for that. Under "one" it keeps a socket to a server that the call's id chooses.
Under "none" it keeps one only while it is not `connected`. The second is the first with
`stands_by = is_in_trouble_` in `Servers::review`.

Both ran as real `Tab`s on virtual time, in calls of 15, with 30 ms round trips and three of those to
open a socket. The host and some others died at one instant. A call had recovered when every survivor had shown a new line
of every other. Each cell has 20 calls.

| | three, as before | one | none |
| --- | --- | --- | --- |
| Sockets of a quiet call | 45 | 27 | 18 |
| A third die: median and longest recovery, ms | 768; 1,151 | 773; 1,151 | 773; 1,151 |
| Attempts at sockets in the next 10 s | 0 | 4.2 | 11.2 |
| A server dies too | 752; 1,182 | 752; 1,198 | 752; 1,198 |
| Attempts | 3.6 | 8.3 | 18.3 |
| Two thirds and a server die | 1,122; 4,554 | 1,122; 4,554 | 1,122; 4,554 |
| Attempts | 1.5 | 7.7 | 13.7 |

We expected "none" to recover more slowly, and it did not: the survivors' links among themselves and the
deputies' open sockets decide the time. But it asks for twice the handshakes at the worst moment, and saves
only about 1.5 GB at each server. So tabs keep one. It also brings them word of an upgrade.

A call needs 27 sockets, where the plan said 21. A call of this size has four deputies, not two, and the
anchors are chosen apart from them. Two deputies who are also the anchors would give 21, and take about a
tenth off the requests.

## Waiting

A tab that is joining, is not `connected`, or has business and no quorum, retries within 0.25 to 5 s as before. Any
other waits 3 to 27 s, and then up to 58 s. The wait runs from the failure, so trouble ends it at once. That is
how a host copes when it has a quorum of sockets and one of those servers has a failing disk.

The first choice gave busy sockets 1 to 11 s. A handshake then turned out to cost 0.5 ms, so a quick restart
would have asked for more than eight cores.

With 422 real tabs, one server was down for 20 s:

| | 0.5.1 | now |
| --- | --- | --- |
| Connections attempted meanwhile | 3,105 | 284 |
| Most in one second after its return | 235 | 29 |
| That server's busiest second, ms of CPU | 358 | 49 |
| Until 99% of its sockets were back, s | 6 | 51 |
| A write's p99 while it was down, and after, ms | 339; 190 | 118; 116 |

A browser hides the WebSocket's pings, so a tab with one idle socket would never learn that its server's machine
had gone. The tab therefore pings, every 30 s, in place of the server. It also pings after three unanswered
datagrams, where it used to reconnect. A server that sheds datagrams under load thus keeps its sockets.

## Signals take one server

With [idle calls quiet](idle-calls.md), signals were 83% of a server's messages while tabs arrived: 62 for each join, at each
of the three servers. A tab sent each through every open socket, though all members stand by at the same server.

A signal now goes only there. It goes through all once its receiver has left it unanswered for 200 ms, has written by
another way, or is a program, and while any socket is failing. Gathering a call of 15 went from 1,125 signals to 377. If that one
server is cut off unnoticed, a connection takes 250 ms longer.
