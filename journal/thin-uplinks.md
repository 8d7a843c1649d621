# A tree shaped by what its uplinks carry

## The problem

In `no-fibre` the uplinks of 5 to 10 Mbit/s could carry everyone's full view, yet a call of 25 saw 43% of its tiles. Printing the map and each member's room showed
that one price did two jobs badly. It assumed nine tiles and a tree three deep. So cable members who watched 24 tiles sat four to a parent, and phones that watched four
had room for only two children, and sat five deep. The planner also charged a cramped parent once, though all of its subtree goes without.

## The design

- The root prices the view that members ask for, in a tree as deep as the call's round trips allow.
- The planner charges each member for the share of that view which each uplink above it leaves out. Really only the thinnest hop counts. We add them up because
  with a minimum, mending one of two thin hops gains nothing, and a greedy search would stop there. We did not build that form.
- A seat needs only the talker and four tiles. Late audio costs most, so phones stay shallow.
- Calls with plain video are planned as before.

## Each change

These are the same 26 calls of `no-fibre`, cut to 8 s. Cells are tiles seen and the talker's kbit/s. Only four calls have 60 members, so that column is rough.

| change | 12 | 25 | 60 | delay, p50 / p99 |
| --- | --- | --- | --- | --- |
| Before | 91%, 168 | 44%, 120 | 31%, 126 | 101 / 227 |
| A: the design, with a whole view at 1,500 | 100%, 901 | 91%, 168 | 61%, 121 | 165 / 315 |
| B: A, and four moves for each member who joins, not two | 100%, 942 | 95%, 174 | 73%, 122 | 169 / 315 |
| B, and a whole view at 4,000 | 100%, 985 | 95%, 214 | 77%, 124 | 184 / 335 |
| B, and up to 20 promotions | 100%, 934 | 95%, 185 | 72%, 122 | 167 / 307 |
| B, and a journey of 350 ms, not 300 | 100%, 878 | 98%, 178 | 74%, 121 | 178 / 327 |
| B, and 400 kbit/s left idle, not 800 | 100%, 1,097 | 99%, 252 | 85%, 142 | 178 / 339 |
| B, with 3,000, 20 promotions, 350 ms and 200 idle | 100%, 1,182 | 100%, 377 | 96%, 260 | 188 / 344 |

We took the last, with 330 ms, and with the smaller reserve only on relays' uplinks. Its 260 did not hold on fresh seeds.

## On fresh seeds

Each cell is before and after, on the same calls, as means over three seeds. [report.md](../docs/report.md#keys) defines the measures.

| | 12 | 25 | 60 | target |
| --- | --- | --- | --- | --- |
| `no-fibre`, tiles | 91%, 100% | 43%, 98.8% | 35%, 91% | 100%, 98%, 80% |
| `no-fibre`, talker's kbit/s | 187, 1,183 | 136, 316 | 127, **161** | 900, 300, 200 |
| `all-phones`, talker seen | 95.7%, **96.8%** | 87%, **90%** | 72%, **79%** | 98%, 97%, 95% |
| `all-phones`, tiles | 80%, 94% | 45%, 73% | 26%, 37% | |

Among phones the audio gap's p99 went from 966-1,441 to **385-753** at a transfer (target 300), and from 1,474-2,195 to **1,179-1,867** at a death (target 600).

**The cost.** In `no-fibre` the delay went from 105 / 230 to 182 / 346, and one seed's p99 was 356, against a limit of 350. Changes of parent there went from 1 to 28 a
peer-hour. The `thin` group of `gallery` sees its talker in 96.9% of seconds, down from 98.8%, while its tiles rose from 81% to 97%. Video's p99 at a transfer in `gallery` rose from 1,340 to 1,840 ms.

## The bound

This is the best rate in kbit/s for every feed of one tree, with the founder as root and the strongest members next. Trees are at most six deep without fibre, and three deep among phones.

| | 12 | 25 | 60 |
| --- | --- | --- | --- |
| No fibre, whole uplinks | over 4,000 | over 4,000 | about 4,000 |
| The same, within the shares that we fill | 2,950 | 2,840 | 2,490 |
| All tiles and a medium talker need about | 1,430 | 2,540 | 2,710 |
| Phones, whole uplinks | 1,500 | 1,000 | 750 |
| The same, within the shares that we fill | 800 | 530 | 400 |
| Audio and a small talker need about | 220 | 230 | 300 |

So bandwidth rules out none of the targets. Time is tight among phones: an upload and three hops take up to 300 ms, which leaves none for a resend. But that is no proof, and those targets are missed.

## What failed

- After a transfer among 60 phones, control took 600 to 1,000 kbit/s of each relay. We guessed at lineups and wishes, and held them to a tenth or a twentieth of the uplink.
  The talker was seen no more (77% and 82%, against 83%). [It has since been counted](thin-roots-at-a-change.md).
- Letting the talker's smallest size use the idle reserve took it from 72 to 89 kbit/s among 60 phones, but it was seen no more often.
- With the reserve at 800, phones saw the talker more (99% and 94% at 12 and 25, on another seed) and fewer tiles. On lossy links that reserve pays for parity, so it should probably follow the loss.
