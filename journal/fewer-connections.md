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

## Before and after

These are eleven calls on each of three seeds that had not been used: six of 60, four of 150 and one of 300. The later program is bbaaf8ae, which also has half an hour of other changes.

| seeds 7101, 7102, 7103 | before | after | target |
| --- | --- | --- | --- |
| `audio_on_time` | 0.826, 0.868, 0.832 | 0.943, 0.973, 0.897 | |
| `talker_seen` | 0.62, 0.60, 0.61 | 0.77, 0.77, 0.68 | |
| `talker_kbps` | 145, 176, 156 | 172, 222, 182 | |
| `tiles_seen` | 0.53, 0.49, 0.52 | 0.66, 0.58, 0.64 | |
| The host's death, p99 | 17,302, 10,224, 9,175 | 2,556, 1,769, 1,393 | 400 |
| A join, p99 | 3,932, 4,522, 4,162 | 3,637, 4,653, 4,194 | 3,000 |
| `orphaned` | 262, 150, 147 | 26, 11, 76 | 0 |

Every target is still missed, and joins are no faster. We tuned on calls of 60 and 150, since one of 300 takes two minutes of CPU, and those of 300 are what is left:

- In the one that we traced, the call still made 750 connections a second. The root had a 5 Mbit/s uplink, and received up to 2,000 messages a second to pass on for others. Late newcomers sat six and seven hops deep, and heard too late for over 6 s.
- We took most of those messages for greetings to newcomers, which end at the root. Sending none gave 2 orphans instead of 11 on one seed, and 201 instead of 26 on another, so it was not kept.
- **The cold start got worse.** With four calls of 60, two of 150 and one of 300, `orphaned` went from 288 to 550 on seed 7102, and from 119 to 317 on 7103. A join's p99 went from 4,325 to 18,612, and from 4,719 to 5,374.
  On 7101 the call of 300, whose founder is a phone on 3 Mbit/s, collapses in both programs, with 331 orphans before and 410 after. We had tuned the cold start only on calls of 150, where the orphans went.
  We then took one change away at a time, in the first 17 s of seed 7102's call of 300. With all of them, 25 members had heard timely sound. Without the queue at the rendezvous 231 had, and without the wait for links to hubs 241,
  though half of those only after 7 s. Without the root's limit on dials 17 had, and with the log from the host 38. Without the queue the slowest join took 4.5 s, so **the queue is the first thing to take out again**. That is one call.

The call `of-150:1` of the cold start's seed 7101 has a `two_parents`, 100 ms after the root dies. The backup sends a talker's audio ahead of its takeover, and that audio had come to it through the talker's parent.

The next design to try takes admissions off the host's page altogether, or lets the servers pace them. Each of our changes only made the host's work for a newcomer smaller.

## Phones

In 60 calls of `real-calls` in which 30% of the phones save data and 30% take sound alone (seed 502):

| | sound alone, MB an hour | a saver's MB | its `talker_seen` | the others' |
| --- | --- | --- | --- | --- |
| Before | 65 | 184 | 0.936 | 0.961 |
| A standby for sound alone, and no trains until a saver relays | 65 | 178 | 0.947 | 0.961 |
| No links to the hubs, and maps only on renewal | 60 | 174 | 0.971 | 0.982 |

On three fresh seeds that is 61 to 63 MB, and 0.954 to 0.958 beside the others' 0.970 to 0.977. So most of what a saver misses, everyone misses. We did not trace the rest.

Sound alone costs 27 MB for the feed itself, or 45 at 10% loss, and about 8 for reports, renewals, presence and maps. In a call of 13 or fewer it also keeps a connection to everyone, at 1 MB each. Two members of a larger call
used 45 and 49. To reach 45 in small calls, savers would have to leave the full mesh. With so many savers, some must also relay.

The standby for sound alone answers each renewal with one pulse, and sends no others. Its worth is the open connection.

**A pinned camera kept its largest size** after its viewer's window had shrunk. The page asked for less as it should. But a talker's unwanted sizes are tried now and then, in case they have become cheaper, and a trial went on for as long as
the rate kept falling. At five frames a second the measured rate wavers, and so fell every second. Only a new low now counts. The simulator's frames are all alike, so no story could show it.

## The hall's pictures

The p99 of the video gap at a death in `bench/swarm/hall.toml` had gone from 549 to 1,147 ms. We traced one death. The floor passes from the dead host to a camera that nobody was watching, so its encoder starts while the tree is changing.
A listener that misses the first keyframe asks again, and the encoder answered only every 500 ms. Every long gap ended at one of those answers, so the two figures are one wait and two. Those who waited twice were below a relay that had itself waited once.
We did not find out why that relay's keyframe failed to reach them, nor which commit made it common.

## The queue stays

One call had suggested taking the newcomers' queue out again. We compared whole runs on the seeds 7101 to 7103, after mending [a fault in how pages pair up](bugs/two-pages-take-turns-at-waiting.md).

| `orphaned`, by seed | `top-of-the-hour` | cold start |
| --- | --- | --- |
| With the queue | 16, 22, 241 | 72, 441, 192 |
| Without it | 68, 293, 165 | 445, 454, 397 |
| With the queue, and [turns to dial a hub](where-a-death-goes.md) | 12, 6, 84 | 56, 447, 152 |

Without the queue, the cold start's slowest joins were 0.7 s quicker, but five of the six runs left more members without sound. One call of 300 decides each figure, and a small change anywhere sends that call another way, so a single call is no evidence here.
