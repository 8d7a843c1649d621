# What a partition's end sends the servers

## The problem
`bench/swarm/full-size.toml` cuts a tenth of all members off for 8 s. In the second after that ended, a swarm of 120 calls sent each server 9.5 datagrams a call, against 1.6 in a calm second and 2.3 when hosts died. At 40,000 calls that is 380,000 a second, and eight cores have stalled at 350,000.

The simulator gave 8.5 on 400 calls of six with sound alone, so the trace was made there, by printing the kind of each datagram as it was sent. The figures below are of 200 such calls, in datagrams for each call and server.

| kind | a calm second | the first second | why |
| --- | --- | --- | --- |
| ballots | 0.05 | 2.7 | Each cut-off member stands. A ballot goes four times within a round trip, and again every half second while the host objects. |
| the host's answers to probes | 0 | about 2.3 | For each ballot a server probes the host twelve times in 1.75 round trips, and the host answers about seven. |
| handshakes (two datagrams each) | 0 | 1.2 | A client closes a connection that has been silent for 5 s. |
| appends, pings, reads, listings | 1.75 | 2.7 | |

I first took the handshakes for the cause, as their retries are the ones that run all through the partition. They are a seventh of it. My first trace also missed the answers to probes, which take another way out of the client, and I noticed only because the sum fell short of what the servers counted.

Both large items are copies that make a failover quick and safe under loss. They are of no use here, because the host is alive, in this part of the call or the other, and the members have already waited for seconds.

## Options
Each row adds to the one above it that was kept.

| change | worst second | first four seconds | kept |
| --- | --- | --- | --- |
| None | 8.5 | 30.9 (400 calls) | |
| Ballots are copied only in the first second of a campaign | 7.9 | 28.9 | No. Most campaigns begin after the partition has ended, and a long election under loss needs its copies. |
| A ballot can wait for 2 s after the host has objected, or the servers have been silent. It then backs off from its first try, with jitter, and asks the servers to spread their probes over eight round trips | 6.6 | 20.0 | Yes |
| A `Reset` is ignored for four round trips after a handshake, even if a report has come | 6.4 | 19.6 | Yes. A ballot that overtook the `Enter` was refused, and that refusal closed the new connection. |
| After a silence that closed every connection, the first ballot waits until about a second after the last unanswered call | 5.3 | 17.7 | Yes. The host is usually back by then, so fewer ballots are sent, and it is no longer deposed for coming second. |

That wait is left out after 15 s of silence. With it, a newcomer who came as a partition of 36 s ended was elected first and began a new meeting, which `MeetingGoesOn.UnderANewcomerWhoIsElectedJustAsItsHostLetsItIn` caught. So the end of a long partition brings about 6.4.

What is above the calm second's 1.6 fell from 6.9 to 3.7. The probes needed no change to the server, since a ballot already says how patient it is.

Keeping a session through a silence would save the handshakes too. I did not try it, since a closed connection is also how the client forgets a stale view of the servers.

## What it costs
A host that dies within 2 s of objecting is replaced about six round trips later than otherwise. One that died while its call was cut off from the servers is replaced up to 1.25 s and those round trips later, which is still within 3 s of the partition's end. A failover in a call that is in touch with its servers sends what it sent before.

Changes of host under long bursts of loss are as frequent as before: 100 in 24 calls of ten minutes, against 102. But `LongBursts.OnEveryLinkSetOffNoStorm` allowed 15 in its three calls, and went from 13 to 16. Without this change, two of the eight triples of those seeds are over 15 too. It now holds twelve calls, the first three among them, to the same five changes each.

## On real machines
Three servers of eight cores then [carried one shard's 20,000 calls](fleet-at-full-size.md) through a partition's end, at up to 129,000 datagrams and 10,900 handshakes a second, and put off no host's write.

The tests are `tests/keeper/stampede_test.cpp` and `APartitionsEnd.BringsEachServerFewDatagramsForEachCall`.
