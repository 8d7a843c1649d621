# Rehearsing the fleet

## The questions
One machine cannot answer these, so thirteen were borrowed: ten for peers, which is one cell, and three for servers.

1. How many peers does a two-core machine carry when its traffic really crosses a tunnel that runs on the same cores? That fixes the calls' size for 1,000 machines.
2. Is any acknowledged event lost when members' and servers' machines lose power and their unsynced writes, are partitioned, or are paused? A killed process keeps its page cache, so loopback never tests a sync.

That run raised a third. Its 400 calls sent each server 1,000 to 2,000 datagrams a second, so 40,000 would send up to 200,000.

3. How many datagrams a second reach one eight-core machine through the tunnel, from many senders, and get their answers? Thirty one-core senders and one server answer that.

The answer was too few, so traffic with the servers is now bundled. Thirteen machines were borrowed again.

4. Do calls still match the simulator on that longer path, does it survive the same faults, and what does a front cost at a full run's rate?

## The runs
All machines were virtual, with AMD EPYC cores whose speed varies, and an MTU of 60,000. Each row is one run of 400 calls on ten two-core machines.
Lag is the worst machine's p99 and maximum, in ms. All but the last had a warm-up of 40 s.

| calls | peers a machine | priority | lag | behind | result |
| --- | --- | --- | --- | --- | --- |
| mostly 6 to 12 | 388 | normal | 162 / 814 | 10 | **Failed.** The cores were full at 20% loss. The median gap at a host's death was 295 ms |
| mostly 6 or 7 | 276 | normal | 42 / 511 | 7 | **Failed**, with one false `silent_failure` ([the bug](bugs/swarm-sees-half-a-path.md)). The gaps were already near the simulator's |
| the same | 276 | mixed | | | `chrt -r 1`: 5 to 7 / 34. Huge pages: 17 to 22 / 219. `nice -n -15`: 22 to 103 / 305. Neither: 20 to 44 / 371 |
| the same | 276 | `chrt`, huge pages | 18 / 583 | 2 | **Failed.** No violation |
| nearly all 6 | 247 | the same | 8 / 47 | 0 | Passed. No violation, and every event's audio gap within a fifth of the simulator's, at p50 and p99 |

I took the fourth for overload and made the calls smaller. The machines' records then showed that the two which fell behind had lost up to 53% and 32% of their cores to their hosts, in
the first minutes after they started. The other eight were about 40% busy. So 276 may well fit, and a run should not begin just after its machines do. Of 1,000 such machines, some will probably be robbed at any load.

The tunnel took about a third of a core at 2,100 packets and 280 Mbit/s a machine. Loss at 20% costs half as much CPU again as a calm call.

## Faults from outside
[outside-faults.toml](../bench/swarm/outside-faults.toml) has five lines of chat a second in each call. In turn: one server lost power, one was partitioned, one was paused, and all three lost power;
a machine of members was partitioned, and another paused; and a third lost power together with all servers.

| path to the servers | peers | acknowledged | lost | violations |
| --- | --- | --- | --- | --- |
| direct | 756 | 35,638 | 0 | 0 |
| through fronts | 489 | 23,054 | 0 | 0 |

In both runs, the three struck machines of members reported falling behind. I did not repeat the trial without `fsync`, which showed for an earlier design that such a run can fail.

## What reaches a server
Thirty machines sent requests of 124 bytes to one server, which answered each. The server was never over 55% busy, but one of the tunnel's processes filled a core.

| requests a second | 30,000 | 60,000 | 99,000 | 150,000 |
| --- | --- | --- | --- | --- |
| round trip in ms: the senders' medians | 7 to 11 | 18 to 26 | 26 to 1,043 | 24 to 2,461 |
| their p99 | 31 to 42 | 78 to 519 | 90 to 2,315 | 58 to 3,869 |

[swarm-shared-servers.md](swarm-shared-servers.md) says what followed from that. Afterwards 2,000 pairs who chat three times a second sent one front 21,000 datagrams a second. It used a quarter of a core, and the
server one core. A server was killed meanwhile, and there was no violation among 119,825 acknowledgements.

## Still untried
Several cells together, 40,000 calls on the three servers, and 200 trunks into one machine, which is about 20,000 packets a second.
The simulator had no violation in 2,400 calls like those of the second run, which says little about 40,000.
