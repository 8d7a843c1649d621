# Members' repeats crowded out their own writes

**Found by** a load of 50,000 calls across machines.

**How it showed.** For 12 s after one of three servers died, some writes waited up to 9 s. An overloaded server got nearly twice its usual load.

**Cause.** Each deputy's keepalive to the dead server went 13 times, and every deputy sends one within 12 s. That filled a link which the calls shared. Each drop then made a member send every request three times, heartbeats too. After 5 s without an answer it gave up its connection, and a server that is behind takes no new one.

An earlier fix slowed only the hosts' repeats, and changed nothing in a load with deputies.

**Fix.** A request that no quorum waits for is repeated after 0.5, 1 and 2 s. Heartbeats and keepalives are never repeated before their answer is due. A server says when it is behind, and members then repeat those only twice a second, and keep their connections for 15 s.

These are single runs of 1,500 calls with two deputies each, at three real servers on one machine. A firewall rule limited the members' datagrams.

| | 0.5.0 | hosts only | now |
| --- | --- | --- | --- |
| One dies, with room for 1.4 times the calm load: peak load, as a multiple | 3.9 | 4.0 | 1.5 |
| The longest write then | 2,181 ms | 2,942 ms | 159 ms |
| Room for 0.9 times the calm load: mean load | 2.7 | 2.5 | 2.0 |

In the last row the network drops, so no server says that it is behind, and members rightly repeat as on any lossy path. With servers that say so, the simulated load falls from 2.6 to 1.3.

Two more ways were tried on that row's test, and neither was kept. The table gives the load as a multiple of the calm one.

| the link has room for | 0.9 | 0.7 | 0.5 |
| --- | --- | --- | --- |
| As it is | 1.7 | 3.0 | 4.7 |
| Every repeat of a heartbeat waits as long as the first | 1.7 | 2.6 | |
| After a lost heartbeat, the next comes 0.5 s later | 1.4 | 2.0 | 4.2 |
| The same with 1 s | 1.3 | 1.6 | 3.2 |

Only fewer heartbeats help. But members stand against a host that the keeper has missed for 2.5 s, so the last row would leave any host on a lossy line half a second for its repeats.

**Tests.** `Fleet.SendsLittleMoreWhenAServerDies` and `Fleet.SendsLittleMoreToServersThatAreBehind`. The last row [was mended later](../repeats-under-overload.md).

**Cost.** A report has one more byte. A member may notice 2 s later that the third server is back.
