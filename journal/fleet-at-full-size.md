# The fleet at full size

## The question
[The rehearsals](fleet-rehearsals.md) ran one cell of ten machines, which is a hundredth of `bench/swarm/full-size.toml`. They leave three things that no smaller run answers.

1. Do three real servers keep 40,000 real calls' logs, while a tenth of the members return from a partition together, and while 2,000 calls elect a host as one server dies?
   The load tools imitate members, so they cannot show a stampede that only the real ones make.
2. Is there a violation that is too rare for 400 calls, and that the simulator lacks because it charges no time for work?
3. Are the gaps at that size within a fifth of the simulator's, on the same calls?

About 247,000 peers send 280 Gbit/s. A two-core machine carried 248 of them and did not carry 388, so the smallest fleet that runs them all is close to 1,000 machines.

## What has been run
**The full run has not been made**, so all three questions are open.

The simulator played all 40,000 calls and 247,001 peers with no violation, in 29,500 CPU-seconds. When 2,208 hosts and a server died, the audio gap was 104 / 541 ms. That build had the eight changes that were
[taken back](changes-taken-back.md). At 9df6e960, which lacks them, six sixteenths of the calls had no violation either.

One cell of 400 calls was rehearsed twice more on 13 machines.

| build | machines behind, and the most that their hosts took | violations | gap when hosts died |
| --- | --- | --- | --- |
| With all eight changes | 3: 17%, 39%, 2% | 263 `orphaned`, 14 `two_hosts`, 5 `silent_failure` | 109 / 2,294 |
| e170a116, with six | 2: 30%, 6% | none | 97 / 188 |

In the first, eight machines went unheard by another for a second or more, and one had its cores full. Starving the same scenario on purpose [gives the same three kinds](bugs/starved-peers-date-a-host-by-arrival.md).
Five of twenty machines of peers fell behind, so 1,000 of this kind will not all keep up at 248 peers each.

## The question for a rehearsal on eight-core machines
The full run is now planned for 246 machines of eight cores, in two shards with three servers each. A tenth of the calls cross machines, and the rest stay whole. One cell of each kind and one shard's servers need 23 machines, and no single machine can answer these.

1. Do ten machines that share 667 calls, and ten that each keep 200 calls whole, keep up with real time, with their traffic in real tunnels and their syncs on their own disks?
2. Does every acknowledged event survive when a machine of each kind and a server lose power, with their unsynced writes?
3. Do three servers carry one shard's 20,000 calls through the end of a partition, and through the death of hosts and of one of the servers?

That rehearsal left one more, for 24 machines in two shards.

4. With cells of three and no real-time priority, are large calls timed, and do the calls of machines that lose power come back with no violation?
