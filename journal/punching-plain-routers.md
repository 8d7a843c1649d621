# Punching through routers that take the port

## The problem

Two homes behind Linux routers that masquerade and have no input firewall often never met. A punch
that reaches such a router before its own side has sent is delivered to the router itself, and
connection tracking records it. The inside machine's first packet then clashes with that record and
leaves from a random port, where the other router does the same. Each retry refreshes both records.
Our own NAT tests had missed it because their routers drop what comes unasked.

It was worse than a race at joining. A newcomer greeted each member directly and through a relay at
the same moment. The direct greeting always wins, so every such pair of members was spoiled for good.

## Options

| option | result |
| --- | --- |
| Send at the same moment, as libp2p's DCUtR does | Not built. It needs a path that is longer than the error in timing. Between neighbours that is microseconds |
| A second socket, or many ports | Not built. Whichever packet makes a mapping at one router spoils exactly that pair of ports at the other |
| A first punch with a small hop limit | Kept. With one router between the homes, four peers all meet directly at once (`tests/network`) |
| The same with adjacent routers | Cannot work: a limit of 1 dies before the mapping is made, and 2 arrives |
| Silence until the record expires, while one side keeps its mapping | Kept. Ten pairs of ten behind adjacent routers meet, after about 32 s |

The last works because a packet with a hop limit of 1 cannot make a mapping but does refresh one:
the router looks it up before it checks the limit.

## Why it waits for evidence

Thirty seconds of silence would be a poor answer to plain loss. So turns begin only on ICMP "port
unreachable", which is exactly what such a router sends, and which comes back through the sender's
own NAT. The state belongs to one run of the other member, so a restart at the same address is not
held up by the refusals of its dead predecessor.

The side that sent first has the good mapping, and neither can see which that was. So the order is
made certain: the introduced member opens, and the seeker gives it 25 ms. On a real path the reply
from the rendezvous takes that long anyway, and the wait is nothing.

## Left open

If both ends take the same role and their routers are adjacent, they call at the same time in every
cycle and stay relayed. The simulator has no routers between its NATs, so it delivers a short punch
like any other.
