# Who chooses the parent

## The question
Each child can look for a better parent by itself, or the host can advise. Either way the child does
the handshake, so the promises do not depend on the answer.

## Both, measured
The trial is 871eee6. Each child looks at the same map once a second, and moves when a parent has
been better by a margin for 1.5 s; the margin rises with each move and decays. Seed 106.

| | the host advises | each child for itself |
| --- | --- | --- |
| `evening` (200 calls) frames on time | 0.9981 | 0.9977 |
| the same, delay p99 | 176 ms | 188 ms |
| the same, parent changes a peer-hour, and flaps | 10.5, 26 | 13.4, 102 |
| `crowd` (30 calls) frames on time | 0.9982 | 0.9767 |
| the same, delay p99 | 295 ms | 377 ms |
| `host-loss` (600 calls) `host` gap p99 | 729 ms | 729 ms |
| the same, `relay` gap p99 | 623 ms | 573 ms |
| the same, CPU time of the simulation | 138 s | 175 s |

The host won. A child can only take a free slot, and the best slots are never free: a fibre peer
that joins late stays deep unless a leaf near the root makes way, and no leaf gains by that. The
`relay` p99 rests on about 15 samples, and moved by as much between seeds.

It costs one report a second from each member to the host, and no optional move happens for 1.5 s
after a new host begins. Repair never waits for advice.

## What the planner got wrong
- **It undid what the application asked for.** A requested move was advised away within 100 ms, and
  a requested transfer was reversed by the better host 2.5 s later. Now a named parent is kept for
  60 s, and a chosen host is outclassed only by someone who joins later.
- **It filled weak parents.** A phone that won an election took two children at once, and under
  loss could not carry them. Raising the price of a last seat from 70 to 180 took the `relay` p99
  from 664 to 614 ms and the `host` video p99 from 1,442 to 1,360 ms (1,000 calls, seed 107). A flat
  180 made `crowd` rearrange itself far more (6,743 handoffs against 4,314), so the price now rises
  seat by seat (5,287).
- **It loaded a relay before moving it up.** The moves that could start first were those under the
  still deep newcomer. Holding them back took the `crowd` p99 from 227 to 101 ms (40 calls).
- **It ignored NATs.** Peers that could go anywhere filled the only parents that a symmetric NAT can
  reach. It now swaps such seats, and a desperate orphan may attach over a relayed path. Without
  that, 3 random calls in 12,000 never converged.
- **Its moves chained.** Several that each added a hop made one path twelve hops long for a second,
  and one `crowd` call in 300 had a 925 ms gap. A round now stops at moves that would lengthen the
  longest path, and the largest gap in those calls is 159 ms. Applied to a round's first move too,
  that rule kept strong relays from ever moving up.
