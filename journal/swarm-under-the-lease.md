# The swarm's figures under the host's lease

These figures are of the commits named, in which media still waited for the host's election. [roots.md](roots.md) says what
replaced that, and [performance.md](../docs/performance.md) has the current figures.

All on virtual machines with AMD EPYC cores, whose speed varies by up to a factor of two. Between
machines the MTU was 1,500, and traffic went through tunnels on the machines' own cores. Each is one
run. Gaps are p50 / p99 in ms, and the simulator played the same calls.

**The most that ran over real UDP was 21,131 peers in 1,358 calls at full bitrates, 25.5 Gbit/s:
3.4% of 40,000 calls.** With thumbnail video it was 32,736 peers in 5,456 calls of six. The tunnels
set the limit. They took most of a one-core machine's time, so that it held about 30 peers where
loopback allows over 300.

## Peers a core

`make bench-swarm ARGS="--seconds 30"`: evening.toml on one thread, over loopback, at 29405eb with
ipsec-mb and the prefetching of peers. The three loads ran side by side on a 32-core machine, three times.

| peers | frames on time | simulated | lag p99, ms | MiB a peer | violations |
| --- | --- | --- | --- | --- | --- |
| 551 | 0.9941-0.9963 | 0.9960 | 12-71 | 0.75-0.78 | none |
| 710 | 0.983-0.989 | 0.9967 | 41-116 | 0.78 | 1-11 |
| 858 | 0.61-0.90 | 0.9972 | 158-410 | 0.80-0.83 | 40-195 |

So a thread holds 551 peers within 0.005 of the simulator. It was 90 to 97% busy, and reported
falling behind in each run.

## One machine

`make bench-swarm-scenarios ARGS="--peers 140"` on 32 cores, at 29405eb with ipsec-mb and the
prefetching of peers. The last two rows are at 60 and 40 peers a thread. Lag is p99 / worst in ms.

| scenario | peers | Gbit/s | lag | frames on time | simulated | event | gap | simulated | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| evening | 4,814 | 5.4 | 3 / 197 | 0.9972 | 0.9973 | roam | 98 / 1,147 | 71 / 1,196 | none |
| handoff | 4,456 | 5.0 | 3 / 149 | 0.9988 | 0.9991 | transfer | 45 / 102 | 44 / 96 | none |
| host-loss | 4,335 | 5.4 | 3 / 159 | 0.9903 | 0.9915 | host | 344 / 647 | 336 / 598 | none |
| loss-20 | 4,484 | 6.0 | 3 / 250 | 0.9993 | 0.9995 | loss | 92 / 152 | 89 / 145 | none |
| regional-outage | 4,598 | 5.3 | 3 / 296 | 0.9981 | 0.9984 | outage | 414 / 934 | 360 / 901 | none |
| crowd | 1,891 | 2.2 | 3 / 15 | 0.9986 | 0.9993 | crowd-lossy | 98 / 145 | 97 / 143 | none |
| half-finished | 1,341 | 1.4 | 3 / 30 | 0.9163 | 0.9182 | transfer | 311 / 770 | 291 / 729 | none |

The busiest thread was 19 to 54% busy. loss-20 and regional-outage passed the limit of 200 ms, so
they count as behind. These heavier runs all reported falling behind too:

| scenario | peers a thread | lag | frames on time | what went wrong |
| --- | --- | --- | --- | --- |
| host-loss | 200 | 12 / 439 | 0.9870 | Gap 385 / 811 |
| host-loss | 300 | 46 / 663 | 0.9601 | Gap 958 / 1,835. The worst lag comes as the first members finish joining |
| crowd | 140 | 5 / 642 | 0.9836 | One member took over 6 s to join in the warm-up, and counts as `orphaned` |
| half-finished | 140 | 93 / 206 | 0.7766 | 3,898 violations, and 488 with state in memory. In a later run all were `silent_failure`: some 3,600 peers restart at once, and waited up to 5.4 s for the one disk |

Killing 600 peers of mass-outage.toml on eight cores (82ad579) gave 340 / 647 against the
simulator's 315 / 647.

## Ten machines, struck from outside

[outside-faults.toml](../bench/swarm/outside-faults.toml) at `--scale 0.4`: 187 peers on one-core
machines, with five chat messages a second in each call.

| faults | result |
| --- | --- |
| In turn: 40 ms of delay, 15% loss, one machine partitioned for 10 s, one paused for 8 s, and one without power for 4 s (3c65aa0) | No violation: 10,094 events were acknowledged and none lost. Gap 336 / 574. The paused and the restarted machine reported falling behind |
| Nine machines lose power and their unsynced writes at once, and the tenth checks (82ad579, 30 s) | No violation, so no acknowledged event was lost. Media was back 5.0 / 5.7 s after the restart |

## 2,000 hosts at once

[mass-outage.toml](../bench/swarm/mass-outage.toml) at `--scale 0.88` on 220 two-core machines,
3c65aa0: 32,736 peers, and 3.6 Gbit/s from the survivors. 82 processes were killed within 27 ms,
with 2,100 hosts of calls that had a survivor. No machine fell behind, and there was no violation.

| | gap | p99.9 | longest | said `disconnected` | of them cut off |
| --- | --- | --- | --- | --- | --- |
| swarm | 303 / 647 | 827 | 1,336 | 1,189 | 1,189 |
| simulator | 324 / 639 | 844 | 1,360 | 1,189 | 1,189 |

So many are cut off because the outage takes 40% of all members, and with them the voters' majority
in many calls of six. The swarm has a quarter more samples: a peer that takes over a dead speaker's
floor first hears 250 ms of silence on it.

## 1,000 machines

[fleet.toml](../bench/swarm/fleet.toml) at `--scale 0.034` on one-core machines, fb30eca. The outage
killed 50 processes within 150 ms. The largest partial result was 6 KB.

| | frames on time | move | transfer | 20% loss | outage | violations |
| --- | --- | --- | --- | --- | --- | --- |
| simulator | 0.9974 | 58 / 565 | 59 / 598 | 100 / 504 | 287 / 819 | none |
| the 22 cells with no large call | 0.9972 | 60 / 520 | 60 / 590 | 102 / 549 | 287 / 713 | none |
| all but the worst cell | 0.9959 | 60 / 516 | 62 / 590 | 102 / 680 | 287 / 2,523 | none |
| all 25 | 0.9861 | 62 / 6,554 | 64 / 7,930 | 104 / 2,490 | 324 / 14,287 | 215 `orphaned` |

This run is not clean. That version put all the large calls in three cells, with up to 103
peers on a machine. Those three held 38 of the 42 machines that fell behind, and in the worst of them
datagrams came up to 26 s late.
The p99 of planned moves is high in both because these links stall for up to 600 ms.

**The run has not been repeated.** Only the placement of the same calls has, at 4bdfcb1, by `--describe`
with a list of 1,000 loopback addresses:

| | a machine | a cell |
| --- | --- | --- |
| peers | 21 on average, and at most 27 | 769-936 |
| Mbit/s | 22 on average, from 8.9 to 29.8 | 800-1,000 |

A test holds the worst machine to 30 peers, over ten seeds.
