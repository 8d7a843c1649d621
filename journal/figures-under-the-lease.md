# The simulator's figures under the host's lease

What the design at 724afe6 gave, with peers told their regions and uplinks. [roots.md](roots.md) says what
replaced it, and [performance.md](../docs/performance.md) has the current figures.

## At full size

Commit 4add188 and seed 40101, which nothing was tuned on. Most scenarios have 40,000 calls and about 610,000
peers.

```sh
build/lanternhall sim scenarios/host-loss.toml --seed 40101 --report report.json
```

One seed gives one result on any machine, also when split with `--shard` and `merge`. **No run had a
violation**, nor did `half-finished`.

| scenario | measure | target | result |
| --- | --- | --- | --- |
| `host-loss`, `host` | **gap p99** | 1,000 | **606** |
| | gap p50 | 550 | 335 |
| | video gap p99 | 1,300 | 1,228 |
| | cut off | 0.5% | 0.13% |
| `host-loss`, `relay` | gap p99 | 600 | 573 |
| `handoff`, `move` | gap p99, and largest | 150, 300 | 94, 203 |
| `handoff`, `transfer` | the same | 150, 300 | 93, 239 |
| `handoff`, `leave` | the same | 150, 300 | 93, 215 |
| `handoff`, all three | video gap p99 | 183 | 143–169 |
| | media lost, in a million | 0 | 0.002–0.11, missed |
| `handoff`, deaths | gap p99, `relay` and `host` | 300, 700 | 223, 462 |
| `regional-outage` | gap p99 | 1,200 | 843 |
| | cut off | 2% | 2.41%, missed |
| | `control_peak`, and its ratio | 500, 3 | 435, 1.17 |
| `loss-20` | frames on time, wire ratio | 0.99, 1.7 | 0.9996, 1.51 |
| | parent changes a peer-hour | 2 | 0.75 |
| | host changes a call-hour | 0.5 | 0.18 |
| | disconnected | 0 | 0 |
| `evening` | frames on time, wire ratio | 0.99, 1.25 | 0.9983, 1.11 |
| | acknowledgement p99, join p99 | 500, 1,500 | 243, 1,048 |
| | parent changes a peer-hour | 15 | 11.4 |
| `crowd` | gap p99 with 30 contenders; and at 15% loss | | 118, 145 |
| | the largest of either | | 239 |

**Planned handoffs lose a little media.** In the calls traced it was video, among phones and DSL. An uplink
that is full has no room for a replay, and a plan gives up a member's video before it makes audio late.

**The `relay` p99 has little margin.** It is set by Wi-Fi stalls of up to 600 ms that fall in the 6 s
after the strike, and is 475 with no death at all.

**Most who are cut off by an outage** are in calls with only two regions, one of which must hold the
majority of voters.

**The largest gap after a death can be half a minute**, in a few calls of 40,000. In those traced, a
member behind a symmetric NAT lost its only relay just afterwards, and said `disconnected` after the
event's 6 s were over.

## Where 300 ms is not always kept

`scenarios/variants/`, at 4add188 and seed 40101. Each cell is the gap's p99, p99.9 and largest.

| scenario | calls | `move` | `transfer` | the host leaves | a relay leaves |
| --- | --- | --- | --- | --- | --- |
| `phones`: nine in ten on a phone or DSL | 2,000 | 169, 262, 343 | 174, 247, 312 | 161, 235, 326 | |
| `far-regions`: 120 to 220 ms between regions | 4,000 | 155, 210, 321 | 180, 243, 547 | 167, 243, 332 | |
| `thin-far`: all 100 to 156 ms apart, uplinks for two children | 1,000 | 47, 62, 79 | 165, 188, 229 | 133, 165, 181 | 71, 117, 143 |
| The same with `max_children = 2`, and `loss = 0.053` on the link | 3,000 | 121, 143, 185 | 176, 198, 333 | 151, 176, 384 | 126, 159, 205 |

The rows had 4, 7, 0 and 2 strikes with a gap of over 300 ms. Of those traced on other seeds, most in the first
two came from a member that stops speaking, and waits for the next speaker's audio to come down the tree. That needs no
handoff: `phones` shows 122, 198 and 271 without one. The others were trees that a change of host left too deep:
audio keeps coming, but over 400 ms old, until the member has
[climbed](../docs/protocol.md) ([journal](late-audio.md)).
The last two cannot carry video to everyone in time, and have 0.78 of their frames.

## Drawn scenarios

`make bench-sweep ARGS="--seed 41000"`, at 4add188, draws 1,000 scenarios of 60 peers each. They have
queues of 20 to 1,000 ms, up to 20% loss, claims up to four times too high, and up to 10 Mbit/s of video.
None had a violation. The gaps of a scenario in which anyone was cut off are left out.

| strike | scenarios in which any one gap passed |
| --- | --- |
| A transfer | 300 ms: 39 |
| A relay leaves | 300 ms: 13 |
| A relay dies | 1 s: 9 |
| The host dies | 1 s: 30 |

Most of the longest are in calls with more video than a phone can pass on, or a cap of two children. A
gap counts whatever its cause, such as a new speaker who fills a deep queue. The longest planned gaps, 5.7 and
11 s, are in a call of 60 with a cap of two, round trips of up to 150 ms and 20% loss, and were not traced.

## Other faults

`scenarios/variants/`, at 4add188 and seed 40101. None had a violation.

| loss everywhere (1,000 calls) | frames on time | wire ratio | parent changes a peer-hour | host changes a call-hour | disconnected |
| --- | --- | --- | --- | --- | --- |
| 10% | 0.9999 | 1.29 | 0.70 | 0.18 | 0 |
| 15% | 0.9998 | 1.39 | 0.64 | 0.18 | 0 |
| 20%, in bursts of 50 ms | 0.930 | 1.59 | 58 | 69 | 0 |
| 20%, in bursts of 200 ms | 0.782 | 1.53 | 183 | 212 | 7 |

These runs last 60 s, and most of their repairs and elections come as the bursts begin: the first
long burst on a clean link looks like a death.

| outage (40,000 calls, at 1dbd343 and seed 4101) | killed | gap p50, p99 | cut off | `control_peak`, and its ratio |
| --- | --- | --- | --- | --- |
| hosts alone | 2,149 | 315, 614 | 0.12% | 380, 2.56 |
| a region five times the size | 145,907 | 291, 991 | 2.04% | 498, 1.28 |

## Faulted calls at random

`lanternhall search --seed 40909 --calls 400000 --paths`, at 4add188, checked 8.6 million handoffs
and 11.0 million acknowledged requests. [scenarios.md](../docs/scenarios.md) says what it draws and excuses.

| outcome | calls |
| --- | --- |
| The 12 violations other than `orphaned` | 0 |
| `orphaned` | 19 |
| Not converged when the run ended | 0 |
| Calls of two that rightly stopped, because the host's disk was lost | 2,541 |

So that command exits with 1. The orphans that were traced had said `disconnected`, and most had lost their host
[in the middle of a change of seats](unsettled-council.md). Other known causes are 300 ms added to each
trip, with a capped uplink or heavy loss, and a rendezvous that is down. About one call in a
million also stops, when a former sole voter comes back without its disk.

| path | times reached |
| --- | --- |
| abort: refused | 3,459,200 |
| abort: the parent recovered | 2,548,451 |
| abort: superseded | 2,490,080 |
| abort: the lease ended | 670,916 |
| abort: no grant | 352,371 |
| abort: the candidate left or restarted | 43,117 |
| abort: the candidate was too far behind | 12,294 |
| abort: the probe failed | 11,855 |
| rollback after a swap | 48,668 |
| host transfer aborted | 32,465 |

## Against the baseline

`sim scenarios/host-loss.toml --scale 0.1 --seed 3302`, three runs of each in turn, on an otherwise
idle 32-core AMD EPYC virtual machine.

| | `baseline` (ceceed3) | 1dbd343 |
| --- | --- | --- |
| `host` gap p50, p99, p99.9 | 479, 786, 1,901 | 332, 631, 860 |
| `host` video gap p99 | 3,277 | 1,294 |
| `relay` gap p99, video gap p99 | 598, 6,357 | 590, 1,917 |
| frames on time | 0.9843 | 0.9911 |
| the simulator's time, s | 33.2–33.7 | 35.7–38.7 |

On that machine one run at full size took 394 s and 1,005 MB, against targets of 600 s and 16 GiB.
