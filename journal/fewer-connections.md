# A crowd's connections

[datagrams-and-crowds.md](datagrams-and-crowds.md) left crowds with orphans, a host's death of over a second and joins of 4.6 s. It had tried dialling less, and seen no gain, in a simulator
that charged nothing for a connection. [That is now charged](sixty-browsers.md#what-every-tab-pays). All figures are simulated, with TURN in five regions. Pairs are the median and the p99 in ms.

## Where a join's time goes

These are the 140 newcomers of one call of 150 in `top-of-the-hour`, before the changes. Times count from the start of the member. The floor is worked out from the model's own costs, for a round trip of 130 ms between
members, where one end is a phone.

| until | median | p90 | most | floor | what the floor is |
| --- | --- | --- | --- | --- | --- |
| The first dial | 424 | 466 | 656 | 400 | The WebSocket, and one request |
| The first connection is up | 1,302 | 1,644 | 1,862 | 1,300 | A phone prepares for 390, and then four round trips |
| The host has stored the join | 1,778 | 2,364 | 3,386 | 1,650 | A greeting, the way to the host, and the servers |
| It asks a parent | 1,909 | 2,599 | 3,492 | 1,750 | The way back |
| It is fed | 2,048 | 2,735 | 3,638 | 1,880 | One round trip |

So the median is within a tenth of its floor, and a second connection is seldom the cause of the tail, as we had thought. The tail is the wait for the host. A hidden tab adds up to a second of its own.

## What the host and the root were doing

A probe counted every message by kind, and every dial by its caller.

- **The call opened 500 connections a second** while the crowd came, and 70 to 120 for good afterwards. A newcomer called some thirty members in its first second, since it asks two servers every 250 ms and
  each answer names others. Afterwards, over half of the dials were for a better standby. The best seat changes with every map, and one with room for video was worth a new connection.
- **Tickets and probes for those crossed the root,** at up to 2.7 Mbit/s.
- **The host sent each newcomer the log unasked,** at up to 1 Mbit/s and ahead of audio, though from 80 members on the newcomer asks its parent too.
- A root on 4.5 or 5 Mbit/s then had room for two children, so the tree was up to ten deep. With a root on 11 Mbit/s the same crowd did little harm.
- **A phone that founded a cold call collapsed.** Its processor was 500 ms behind for seconds, with up to 500 knocks a second that others passed on. It could not hand over the host's role either.

## Each change

These are five calls of 60 and five of 150, of seed 62. Each row has the changes above it, but for those that were not kept. So few calls tell only large effects: a death's p99 is that of the worst call or two.

| | `audio_on_time` | `talker_seen` | `tiles_seen` | join, p99 | death, p99 | `orphaned` |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 0.959 | 0.73 | 0.54 | 3,408 | 3,146 | 0 |
| A newcomer calls only the first anchors | 0.941 | 0.61 | 0.50 | 4,063 | 3,703 | 3 |
| A page keeps a standby that is nearly the best | 0.957 | 0.72 | 0.57 | 3,703 | 1,704 | 0 |
| Seats are priced at one tile, and lateness earlier | 0.972 | 0.79 | 0.59 | 3,408 | 737 | 1 |
| No spare links in a crowd | 0.972 | 0.81 | 0.59 | 3,342 | 1,262 | 0 |
| The log comes from the parent | 0.982 | 0.85 | 0.70 | 2,916 | 1,212 | 0 |
| The backup is kept free | 0.986 | 0.85 | 0.68 | 3,047 | 1,114 | 0 |
| Not kept: a crowd counts as a large call from 20 members (on the fifth row) | 0.970 | 0.79 | 0.61 | 3,473 | 1,311 | 3 |
| Not kept: on that, shallow members with free seats take the turns at the door | 0.935 | 0.73 | 0.55 | 3,441 | 1,262 | 22 |
| Not kept: the call's rate falls at once in a crowd (on the sixth row) | 0.961 | 0.71 | 0.46 | 3,408 | 1,098 | 2 |
| Not kept: on that, the rate counts on two children for each phone | 0.964 | 0.72 | 0.45 | 3,113 | 1,442 | 1 |

We expected depth to be the harm, and the last three rows were meant to cure it. Each gave the root or its children more to do, and each was worse. The harm is the load at the top of the tree.

Calling fewer members gained nothing by itself here. It is kept since it saves real browsers 45 ms for each of some fifteen connections, and the servers most of a crowd's requests.
In its first form it took the p99 of joins in `real-calls` from 3,211 to 4,162, since the first anchors of a cold call are often newcomers too. So it begins only at the fourteenth member called, and rests
for 1 s instead of 1.5. That gave 3,080.

The shallower plan first began at 50 members, and cost `real-calls` 8% of its talker's rate (546 to 504 kbit/s in 80 calls). It now begins at 80.

For the cold start we counted members who were orphaned in the first 19 s of five calls of 150.

| | `orphaned` | the slowest join of each call |
| --- | --- | --- |
| With the rows above | 13 | 3.6 to 6.7 s |
| Knocks repeat after 360 ms in a crowd | 8 | 3.9 to 7.3 s |
| A page makes at most 8 or 16 connections to newcomers at once | 1 | 4.0 to 5.6 s |
| That only at the root, the later queue, and links to hubs after the crowd | 0 | 3.5 to 4.5 s |

A limit at every anchor took the p99 of joins in `top-of-the-hour` from about 3,000 to 3,800, so only the root has one. The counts include only the first ten violations of a kind in each call.
Putting off the links to hubs made no difference to `real-calls` by itself, and was not measured alone in a crowd.

By itself, the change to standbys took 80 calls of `real-calls` from 0.9918 to 0.9931 of audio on time, from 1.692 to 1.673 in `wire_ratio`, and from 506 to 532 kbit/s for the talker.
