# The servers on machines of their own

## The question
[One machine of 32 cores](servers-at-scale.md) fitted three servers and the load of 100,000 calls, and no more. Do three servers with a machine each hold 400,000 live calls and a million
stored ones through a death and a restart, with no entry lost and no join over 2 s? If not, how many do they hold, and what is full first?

The largest machines to be had have eight cores. The load takes about 11 cores for each 100,000 calls, so 100,000 need two more such machines, and 400,000 need six.
Four were borrowed, and they never fell behind by more than 0.1 s.

## The method
The machines' tunnel drops packets from other addresses, and carries [only 60,000 a second](fleet-rehearsals.md#what-reaches-a-server). So each process of the load bundles 8 ms of datagrams for a `load_front`
beside the server, which passes each on from its member's own loopback address. That adds about 10 ms to the round trip of 40. The fronts and the tunnel share the server's eight cores, and take nearly as many as it does.
On each machine, with N from 0:

    PYTHONPATH=tools python3 -m bench.servers --machines A B C D E F G --machine N --out N.json \
      --calls 50000 --stored 1000000 --pages 15000 --threads 8 --fronts 2 --processes 12 8

## The runs
Each is one run on virtual EPYC cores, whose speed varies, with 15,000 pages and 5,000 joins a second.

| live calls | threads, fronts | result |
| --- | --- | --- |
| 100,000 | 4, 2 | **Failed** as it opened, with "not admitted". The load began before the servers had met, and would retry a refused creation as an election. It has not recurred since the load waits for them |
| 100,000 | 8, 2 | **Failed.** Joins were shed before any fault. A keeper got 200,000 to 280,000 datagrams a second, where the calls need 120,000 |
| 100,000, with patient heartbeats from here on | 4, 3 | **Failed.** The keepers got 123,000 until the rendezvous's load filled the machines, and then 38% of joins took over 2 s before any fault. Nothing was read back |
| 400,000 | 8, 4 | **Failed.** Opening stalled at 210,000 calls and 350,000 datagrams a second. One server's machine lost 2.4 cores to its host |
| 50,000, and a million stored | 8, 2 | None of 519,590 entries was lost. The table below has the rest |

In the three middle runs, the script that watches a server also crashed on a thread that had ended, which took that server down late in the run.

| phase | a write, in ms: median, p99, longest | a join: median, p99 | joins over 2 s | datagrams a second at a server | its cores | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 78, 178, 533 | 112, 140 | 0 of 100,000 | 87,000 to 99,000 | 2.6 to 3.2 | 2,081 |
| one dead | 69, 3,962, 9,277 | 117, 659 | 15 of 100,000 | 101,000 to 106,000 | 3.0 | 2,083 |
| as it returns | 58, 224, 436 | 111, 582 | 0 of 200,000 | 91,000 to 105,000 | 2.6 to 3.4 | 2,083 |

The restarted server answered after 4 s, and had 99% of its members after 33. Every live call and a twentieth of the stored ones were then read back from it and one other.
The slow writes came in the first 12 s after the death. No write was shed and both machines had idle cores, and [members' repeats](bugs/repeats-crowd-out-writes.md) later gave the same picture on one machine.

## What it showed
**Eight cores do not hold 400,000 calls.** A call brings each server about 1.7 datagrams a second, so those would be 680,000. At the 12 to 15 µs that a busy server spends on each, that is 8 to 10 cores before any join
or restart. Larger machines remain untried. So does sending the third server fewer heartbeats, which would save about a sixth.

**Clients multiplied their load when a server was in trouble.** After one loss, a client sent every request three or four times for 10 s, and it repeated any that was 15 ms late. That suits a write. But most
requests are heartbeats, and a server that is behind with them puts off every join that needs a signature checked. A heartbeat now has a round trip and 150 ms to be answered.
The gain is not established: one pair of runs of 2,000 calls at 10% loss, on a disturbed machine, gave 4,300 datagrams a second both before and after.
Repeats may have caused the earlier slow joins at a restart, but that run was not repeated at its size. Later tries still come quickly, so a full server still gets nearly twice its load.

**The 29 unread entries of the earlier run did not come back**, with the mended load and nearly as many entries. That supports the load's fault as their cause, and does not prove it.
