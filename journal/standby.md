# The standby: warm, or with a slot reserved

## The question
An orphan's first ask may be refused, which costs a round trip. A slot reserved ahead would rule
that out, and would use up room that the tree could have given to someone now.

## Both, measured
The trial is bb97876: each peer renews a reservation at its standby twice a second, and only a
desperate orphan may take another's. The same binary otherwise, seed 106.

| | warm, no slot | slot reserved |
| --- | --- | --- |
| `host-loss` (600 calls) `host` gap p50, p99 | 479, 729 ms | 479, 729 ms |
| the same, `relay` | 197, 623 ms | 223, 647 ms |
| `evening` (200 calls) frames on time | 0.9981 | 0.9975 |
| the same, parent changes a peer-hour | 10.5 | 13.0 |
| `crowd` (30 calls) frames on time | 0.9982 | 0.9765 |
| the same, delay p50 | 112 ms | 141 ms |
| the same, `crowd` gap p99 | 114 ms | 520 ms |
| refusals in `host-loss`, joins included | 5,147 | 13,524 |

We expected a faster repair at the price of a deeper tree. We got the deeper tree and a slower
repair. Every peer then needs two slots, and the good ones go to reservations. Refusals rose,
because newcomers and planned moves now met full parents. The trial's map did not show reservations,
so some of those refusals could have been avoided; the lost room could not.

## What we do instead
The standby holds nothing. All members have the host's map, and each orphan first seats its siblings
on it in one fixed order, so siblings spread out with no message.

When the first ask fails, guessing again costs a round trip for each dead or full candidate. In a
regional outage a trace showed a peer asking four dead members in a row. So the orphan now hails six
at once, which takes no slot, and asks the best one that answers. That changed the p99 of a large
outage very little (983 to 975 ms, 400 calls), since elections dominate it. We kept it because it
also finds a parent when the map is wrong, which guessing cannot. Its first version began hailing
only after a first ask, so a peer whose only reachable member had been its own child never asked
anyone; one call in 1,000 showed that.
