# Real servers for the swarm

## The problem
Each of the swarm's calls had three model servers of its own, so 40,000 calls were 40,000 samples and no load. A real
`lanternhall rendezvous` knows nothing of the link model. It sees real addresses and tells members of them, while members live at the model's addresses, behind its NATs.

## Options
| option | why not, or why |
| --- | --- |
| The server reads the swarm's envelopes | Test code in the product, and a way to forge an address. |
| Members use the real addresses | All members of a machine would be housemates, with no NAT. |
| A real socket for each public address of the model. Machines tell each other which is which, and translate the server's answers | Built first ("Run the swarm's calls on three real servers"), and it passed the faults on 13 machines. But 40,000 calls would send each server 100,000 to 200,000 packets a second, and [its machine carried 60,000](fleet-rehearsals.md#what-reaches-a-server). |
| Each machine bundles what it sends to a server | A machine sends about one such datagram a turn, so there is nothing to bundle. |
| **One machine of a cell gathers them, and a front beside the server unpacks them** | Chosen. They ride to the gatherer in bundles that go anyway, and a server's machine gets 200 packets a second from each cell. |

The front gives each sender an address in 127.128.0.0/10, so the server's rations for one address act as they would for real members. It holds the whole table of addresses, so the notes about sockets went.
The detour takes about 20 ms, which mostly hides in the model's delay: requests were up to 13 ms overdue at p99, and acknowledgements took 141 ms at the median in both the swarm and the simulator.
A thread that does not hear its gatherer sends straight to the front.

## Outages
The simulator draws for each call which server stops. Shared servers need one draw, so a swarm takes it from the scenario's seed, and the server's own machine kills the process at that time.
No command has to arrive on time. The checker learns of a server that is struck from outside by its silence, and owes no host while two are silent. Overloaded servers earned that excuse too,
[until their machine answered for them](bugs/slow-servers-excuse-themselves.md).

All calls used to begin in the same instant, which no server would meet. `calls_begin_over_s` spreads them.
