# What an idle call sends its servers

## The problem

Once sockets and TLS were cheap, the number of requests decided how many calls a group holds. An idle call of 15 tabs sent
each server 1.8 messages a second, and the target was 0.5. The host's heartbeat was 1 of that.

## Why the heartbeat could not simply slow down

The plan was a heartbeat every 5 s. But three things rest on it, and each would have been 4 s worse.

- The time at which a quorum last confirmed the host goes to every member. Deputies stand once it is 2.5 s old, and members take it as the time up to which they know every order.
- A newcomer stands only when the servers have not heard the host for 2.5 s.
- A meeting ends after 30 s of that silence.

## The options

| option | to each server, a second | result |
| --- | --- | --- |
| All three every 5 s, with servers probing on demand | 0.2 | Not built. A meeting would end anywhere from 25 to 30 s after its host, and a host that had lost the servers would keep its office for 7 s. |
| One server a second, in turn | 0.33 | Not built. A quorum's word is then 2 s old, which leaves a deputy no margin, and the budget has no room for the rest. |
| The host assumes that it is in office until a request fails | 0.2 | Not built. It is a guess, and members rely on that time. |
| **One server every 1.55 s, in turn, whose answer is seconded** | 0.215 | Chosen. |

Servers follow each other's journals twice a second anyway, for all calls at once. So a server can say: "so many
milliseconds ago, a partner had promised no later reign either." That one answer is a quorum's word, with no guess in it.
Each server now asks its two partners in turn, so the word is at most a quarter of a second old.

The silence is the least of the three servers' counts, so it stays within 1.55 s of the truth, where it was within 1 s. A client that has only
two answers so far takes one turn off. A lone server is still asked every second.

## Each change by itself

Real tabs on virtual time, in a call of 15 that is idle for five minutes. The total is measured, and the parts follow from the intervals.

| messages to each server, a second | before | after | change |
| --- | --- | --- | --- |
| The host | 1.00 | 0.215 | above |
| Four deputies | 0.33 | 0.105 | A page renews its connection every 38 s, in place of its socket's ping. |
| Anchors | 0.30 | 0.09 | A page renews its listing every 23 s, and at once when a lost socket opens again. |
| Pings | 0.11 | 0.08 | Every 39 to 40 s, where it was 22 to 37 s. |
| In all | 1.74 | **0.489** | |

A call of programs sends about 0.85. They have no socket that tells of a restart, and must keep a NAT's mapping open.

## What failed

Two tests give a fleet a link with little more room than it uses when calm. Making calm three times cheaper made them three times harder, and they found five faults in turn.

| version | datagrams a second after a server's death, where calm is 80 and the link takes 110 |
| --- | --- |
| On a late answer or a lossy path, ask all three every second as before | 1,600. The fallback trebled the load just when there was no room. |
| Ask only the next server, just in time for the deadline | 1,400. Hosts fell into step with the servers' half-second cycle. |
| A fixed turn | 1,300. Deputies who came together stayed in step for good. |
| The first keepalive at a random time | 800, and 125 on a link with room. A dead server was asked more often than a live one. |
| A dead server is asked no more often than a live one | 93, but the first loss still set off a collapse, since each late answer made two requests of one. |
| With one server dead, a late answer is only asked for again | Under 115 throughout. |

One fault was old: each keepalive to a live server set off a repeat to the dead one. With servers that say they are behind, hosts now also
repeat slowly to all three, and excuse any heartbeat that another answer has made needless. That took the fleet from 150 to 108.

A first version counted a seconded answer whatever the host's other paths did. A host that reached one server of three then looked able for ever, though it could store nothing.

The confirmation's greater age then showed in stories. When every path suddenly gained 300 ms, deputies took the host for unable, and the servers' probes gave up after 120 ms.

| remedy | the sudden delay | `Unsaved.ALineThatIsRefused…` fails, of 40 seeds (14 before any of this) |
| --- | --- | --- |
| None | a needless election | not counted |
| Deputies wait 0.85 s longer | no election | 29 |
| Deputies stand as before, and ask the servers to probe for 0.85 s | no election | 15 |
| And a server that has just restarted gives the host 1.5 s to reconnect | no election | 0 |

Two other stories pass or fail by their seed, before and after. `AnIdleCall.TakesNoLossForADeath` fails on 3 of 40 and now on 4. `SlowLeavers`, with six members and syncs of a second,
failed on 23% of 120 seeds and now on about 40%, which is not explained. Both failed on their own seed, and pass since the first keepalive takes its time from another random byte. That mended nothing. [Both are mended now](quicker-elections.md#two-tests-that-passed-by-luck).

## Failover, before and after

The same simulated calls, on two programs that differ in this work alone. Each cell is the gap in audio, as median / p99 in ms.

| scenario, and calls | before | after |
| --- | --- | --- |
| host-loss, 91 | 100 / 479 | 104 / 459 |
| real-calls, 77: the host dies | 182 / 1,442 | 178 / 1,327 |
| regional-outage, 133; 67; 69 | 166 / 530; 170 / 591; 299 / 583 | 162 / 862; 174 / 566; 303 / 606 |
| outage-untold, 126; 59; 64 | 126 / 438; 193 / 736; 328 / 686 | 207 / 546; 201 / 745; 397 / 699 |

The seeds differ more than the programs do. But outage-untold's median rose on all three, and that was not traced.

## What it costs

- A host that is still heard but has lost the servers is replaced up to 0.85 s later than before. If it keeps one of three and nothing is being written, that may be another 1.55 s. The replacement of a dead host does not change.
- A confirmation can be 1.85 s old, against 1 s, so a deputy's needless ballot takes a shorter burst of loss. The host objects to it.
- An ordinary member asks its parent about the host after 3.85 s without news, where it waited 3 s.
- A host that needs a fresh confirmation, to refuse a join or drop a member, asks for one.
