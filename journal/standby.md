# The standby: a slot, a pulse, or flowing audio

## The question
An orphan's first ask may be refused, which costs a round trip. A slot reserved ahead would rule
that out, and would use up room that the tree could have given to someone now.

## Both, measured
The trial is bb97876: each peer renews a reservation at its standby twice a second, and only a
desperate orphan may take another's. The same binary otherwise, seed 106.

| | warm, no slot | slot reserved |
| --- | --- | --- |
| `host-loss` (600 calls) `host` gap p50, p99 | 479, 729 ms | 479, 729 ms |
| the same, `relay` | 197, 623 ms | 223, 647 ms |
| `evening` (200 calls) frames on time | 0.9981 | 0.9975 |
| the same, parent changes a peer-hour | 10.5 | 13.0 |
| `crowd` (30 calls) frames on time | 0.9982 | 0.9765 |
| the same, delay p50 | 112 ms | 141 ms |
| the same, `crowd` gap p99 | 114 ms | 520 ms |
| refusals in `host-loss`, joins included | 5,147 | 13,524 |

We expected a faster repair at the price of a deeper tree. We got the deeper tree and a slower
repair. Every peer then needs two slots, and the good ones go to reservations. Refusals rose,
because newcomers and planned moves now met full parents. The trial's map did not show reservations,
so some of those refusals could have been avoided; the lost room could not.

## A grant for audio
At first the standby then held nothing, and an orphan's first ask was a guess from the map. That left a round
trip in every gap, and a refusal in some. Audio is twenty times cheaper than a slot, and one standby can promise
the same seats against different parents, since they do not die together. So a grant takes no slot.

Both kinds were built. `host-loss-wired.toml` (200 calls) and `evening.toml` (80 calls), seed 501.

| the standby sends | `relay` gap p50 / p99 | `evening` wire ratio | `evening` parent changes a peer-hour |
| --- | --- | --- | --- |
| nothing, and holds no grant (724afe6) | 193 / 299 ms | 1.115 | 11.7 |
| a pulse (f468030) | 143 / 307 ms | 1.135 | 11.6 |
| audio, always (30c71b8) | 109 / 207 ms | 1.184 | 13.1 |
| audio where the path loses 3%, or its round trip exceeds the silence limit | 105 / 215 ms | 1.167, with 0.013 from other changes | 12.8 |

We had reasoned that a pulse would do, because the claim can go out a round trip before the silence limit. That
holds for the median. But no claim can go before two heartbeats are missed, and the tail was phones with round
trips of 150 ms, and claims lost three times running. On a short, clean path the reasoning does hold, so there the
standby only pulses. The audio has no repair and no buffer at the child: it only bridges a round trip, and the
claimed feed replays the rest.

A claim that was never answered once left a child on its standby's audio for 3 s, with no video and no reason to
look further. Pulses now stop counting after two answer times.

## When the standby fails too
Guessing again costs a round trip for each dead or full candidate. In a regional outage a trace showed a peer
asking four dead members in a row. So the orphan hails six at once, which takes no slot, and asks the best one that
answers. That also finds a parent when the map is wrong, which guessing cannot.

Repair, hailing, climbing, moves and evictions each had a picker and a memory of failures of their own. They are now
one seeker, with one ranking and a level of urgency. Two simplifications failed in the stories, and were taken back.
Letting a newcomer settle for an audio seat at its first hail made shallow trees without video. Dropping the hails
during a slow join cost a refusal's round trip, on just the paths where that is a second.
