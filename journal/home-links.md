# Home links in the simulator

## The problem

The simulator reported 99.8% of frames on time, while real processes behind `tc tbf` lost whole calls
to a download, a token bucket, two housemates or a small MTU. Its links were plain queues, one for
each peer, with no other traffic. A fix that the simulator could not see could not be searched or
measured at scale, so the model came first.

## What we chose

**Fragments.** `mtu` drops a larger *IP packet*. We could have dropped every datagram over 1,472
bytes on a default link, but real machines fragment those and most paths carry the pieces. So a
datagram is split at 1,500 bytes, each piece is queued and lost by itself, and the first piece dies
on any smaller MTU. A peer that relies on fragments then works at home and fails on a VPN, as it
did on real processes.

**Bulk flows have no timers.** A flow touches only its own link, so the link plays it up to the
present whenever a datagram comes. It is still played packet by packet, through the same queue. The
simulator's event queue and the swarm's tasks know nothing of it.

**Phase effects.** The first version gave a steady stream beside one flow 8 to 21% loss, where a
drop-tail queue under CUBIC loses well under 1%. There were two causes. A datagram joins the downlink's
queue one transmission time before its arrival is handled, and the flow had already been played past
that moment, so it always went first. And a flow with an exact round trip falls in step with the
queue and always finds room.

| 8 Mbit/s, 100 ms queue; ten streams of 1 to 4 Mbit/s, one at a time | the stream's loss |
| --- | --- |
| first version | 7.8 to 21% |
| both in true order | 0.35 to 3.3% |
| and round trips that vary by 2 packets' time | 0.16 to 0.66% |
| by 4 packets' time, as built | 0.12 to 0.56% |

**Slow start.** We first left out HyStart, as a detail that would not matter in flows of 20 s. Beside
iperf3 on the test network it mattered most, since a gap is the worst moment of the first 6 s. The model
overflowed the queue where Linux stops as the queue begins to form. Gaps are p50 / p99 in ms, from 300 simulated
calls and two runs of 12 real ones, on the core of 724afe6.

| | without HyStart | with it | real processes |
| --- | --- | --- | --- |
| gap in a download | 145 / 320 | 40 / 81 | 40 / 81, 40 / 96 |
| gap in an upload | 154 / 401 | 81 / 184 | 101 / 172, 125 / 210 |
| the upload's share of the link | 0.84 | 0.70 | 0.81, 0.81 |

**The test network uses the simulator's shaper and loss process,** so the comparison tests the peers and
TCP, and not the queue itself. `tc tbf` would have been independent, but needs a namespace for each home.

**Housemates share a machine** in a swarm, since their queue is one piece of state.

**Addresses.** Every peer used to be in one /16, which told an untold peer that all were in its region.
They are now scattered by a multiplication that can be undone, so no machine needs a table.

## The faults, before any fix

The core of 724afe6 in this model, on seed 901.

`homes.toml`, `--scale 0.05`: 240 calls. There were 116 parent changes a peer-hour and 76 host changes
a call-hour.

| group | frames on time | audio on time |
| --- | --- | --- |
| `small` | 0.901 | 0.996 |
| `medium` | 0.942 | 0.996 |
| `large` | 0.924 | 0.998 |
| `slides` | 0.916 | 0.978 |
| `backup` | 0.900 | 0.994 |

| event | gap p50 / p99, ms | video gap p50 / p99, ms | `bulk_share` |
| --- | --- | --- | --- |
| `download` | 68 / 532 | 340 / 116,000 | 0.94 |
| `upload` | 104 / 680 | 8,900 / 116,000 | 0.93 |
| `backup` | 75 / 2,392 | 279 / 116,000 | 0.87 |
| `after-backup` | 42 / 3,342 | 164 / 116,000 | |
| `slides` | 80 / 475 | 332 / 20,400 | |

A video gap of 116 s is the whole run: that member never decoded a frame.

`cellular.toml`, `--scale 0.2`: 100 calls. `bench/trace_floor.py` gives what the trace forces on a
perfect sender one hop away.

| late | the core | forced | beyond that |
| --- | --- | --- | --- |
| audio | 3.66% | 0.59% | 3.07% |
| frames | 6.77% | 0.94% | 5.83% |

`variants/bottleneck.toml`: 20 calls of 60 that send 63 Mbit/s each, through 47 Mbit/s for 15 s. The
audio gap was 705 / 2,294 ms, no video got through, and 36% of the media was lost. In one traced call, the
rate sent *rose* to 64 to 86 Mbit/s, of which control traffic went from 1.5 to about 9. It was whole 5 s
after the queue cleared.

On `host-loss.toml`, which uses none of this, a datagram cost 1,118 ns before and 1,186 ns after, in one
run each on a busy machine.
