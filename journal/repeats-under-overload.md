# When members repeat a request

## The problem

A member repeats a request after little more than a round trip, and on a lossy path after a third of one. That is right for a poor line of its own. It is wrong in two other cases, and each kept the servers down once it had begun.

**A slow server.** A tab's requests go by TCP, which loses none. In [a rehearsal](load-of-tabs.md#the-full-size-again), a server that had just returned fell behind, and its keeper then got 9,000 to 12,000 datagrams a second, against 1,800 when calm.
The queue was in the sockets, where the server does not see it, so it never said that it was behind. Its partners followed it, and a write's p99 was 20 s.

**A full link.** Sixty calls shared a link with room for 0.9 of their calm load. They sent ten times that load, and writes were never stored. The expected failure that held this case showed only that the load was over 1.4.

## Tabs

A tab's driver now tells the client that its paths are streams. While a request is unanswered there, it is repeated only after 0.5 s, and later once a second, since the server may have shed it. A socket that opens again ends the wait. Reads keep their
timers, because they change their source. In the same rehearsal the returning server then got at most 2,200 datagrams a second, and a write's p99 was 226 ms.

The simulator's pages do not set this, since its WebSocket loses datagrams as UDP does.

## Programs

These are 3 to 10 seeds of `Fleet`'s sixty calls. A load is a multiple of the calm one. A host is stale while its confirmation is over 2.5 s old, which makes its deputies stand.

| with room for 0.9 | load | hosts that are stale |
| --- | --- | --- |
| As it was | 11.0 | 48% |
| No early copies on a lossy path | 7.5 | 22% |
| A late heartbeat is excused if another server answers | 5.4 | 11% |
| Both | 2.1 | 0.7% |
| Both, and no second server is asked while one is late | 1.65 | 1.7% |
| Both, with more patience, and deputies who have seen a loss ask every 20 s | 1.30 | 0.2% |
| The server notices the loss, and says that it is behind | 1.52 | 1.3% |
| And one server's word holds for all three | 1.45 | 1.1% |
| And deputies then ask every 20 s, where they asked every 12 | 1.16 | 0.4% |
| **And the three changes below,** on 20 fresh seeds | 1.10 | 0.5% |

Repeats alone cannot be the answer. If every request is repeated until it arrives, a link that is too small stays full however slowly that is done. Something must be left out, and the deputies' keepalives are a third of the load.

A client cannot tell a full link from a poor line, so the rows without the server's help take the early copies from members who need them. The server can: it sees the gaps in every client's serials. It says that it is behind once the calls that lost a request
within a second number four, and a tenth of its requests. If a server's own line loses 20% without being full, it says so too. A write's p99 is then 240 ms instead of 100, and hosts are stale for 1.7% of the time.

### When a server dies

Here the link has room for 1.4, and a seed fails if any 2 s bring more than that, or a write waits 250 ms.

| | seeds that fail | the highest load | the longest write, ms |
| --- | --- | --- | --- |
| As it was | 20 of 40 | 7.4 | 4,093 |
| With the server's word | 19 of 40 | 3.6 | 124 |
| With that and the changes below, but for the first | 24 of 60 | 2.7 | 130 |
| But for the second | 11 of 60 | 3.5 | 12 |
| But for the third | 19 of 60 | 3.7 | 1,290 |
| **With all three** | 11 of 60 | 2.4 | 0 |
| The same, on fresh seeds | 9 of 60 | 1.7 | 0 |

1. One late heartbeat is excused if the other two servers seem prompt. It otherwise costs two further requests.
2. A heartbeat's repeat waits about as long as the first did, and not 55 ms.
3. A silent server is asked at leisure for as long as a quorum answers.

None of them applies on a line that has lost datagrams lately. There the first made hosts stale ten times as often, and the third slowed writes.

The first broke two tests. One showed an old fault: a host's first keepalive put its next heartbeat off by a second. A host now sends none. The other showed a real cost. A host that had lost two servers went on objecting to its successor
for 3.0 s on average over twelve phases of its turn, and 4.1 s at worst, where it had for 2.3 s and 3.9 s. So while one server is excused, a late answer from another now ends the host's objections, which gives 2.7 s and 3.8 s.

No seed collapses or delays a write any more. But in one of six the load still passes 1.4 for a moment, since sixty calls' heartbeats bunch by that much.

With room for only 0.7, the load is 2.1 where it was 12.7, and writes wait up to 3 s. The hosts' heartbeats and writes alone then nearly fill the link.

## What else failed

Waits that grow with a server's silence changed nothing. Doubling the waits of a server that is behind lowered the load at 0.7 by a third, but made writes wait longer at 0.9.
