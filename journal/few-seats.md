# Planned handoffs where seats are few

The transfer measured here, which moved the children before the role, has since been replaced
([one-planner.md](one-planner.md)).

## The problem
In 1,000 [drawn scenarios](scenario-sweep.md) (seed 30000, cut off after the planned strikes), 69 calls had a
gap over 300 ms at a transfer and 54 at a relay's leave. We ran each again with a quiet event in place of
that strike. 50 and 37 then passed, so we counted those as caused. That is an upper bound: any strike
sends a call down another path, and a marginal call fails on some paths anyway.

| kind | cause |
| --- | --- |
| A real break at one leaf | It lost its slot to an orphan or a newcomer, and then asked members in the map's order, which did not show the orphan |
| The same, for nothing | The old host held a seat, but its repair began at the release and traded with a leaf too. Once the "leaf" was the seat |
| Half the call stops | A child's planned seat was taken, so it stayed below the old host, whose own seat was below that child |
| Late audio | The best uplink was full, so whole subtrees went below its leaves. Or the child that made way for it took its last seat |
| A leaving relay runs out of time | No child could reach its parent, so it made no plan. Or a seat opened at once and sent no grant, so the child never said that it held one |
| One speaker is missing | It began after the notices, or the commit overtook them |

## What was kept
Calls with a caused gap in 250 drawn scenarios with caps of two or three. Rows add up.

| change | transfer | leave |
| --- | --- | --- |
| at the start | 37 | 18 |
| The leaf is sent to the orphan; no trade while a seat is held; a plan with no heir | 22 | 14 |
| The successor, and the move that makes way, are judged by the planned tree; shed children wait | 16 | 10 |
| A former leaf says so at once; every speaker is told before the commit | 10 | 13 |
| Media counts as a grant; the old host chooses its seat again at the commit | 11 | 6 |

Such counts are noisy, so the rest was measured on 1,000 calls of 12 with a cap of two, 90 to 150 ms between
regions, 5% loss and joins. Each has three changes of host and a relay's leave. The table counts calls that
failed, summed over the four events (seed 2).

| option | 300 ms or more | 400 or more | kept |
| --- | --- | --- | --- |
| The successor is chosen without its plan | 132 | 45 | |
| With it | 84 | 27 | yes |
| An optional transfer waits for a tree that allows it (the row above), against not waiting | 84, 80 | 27, 26 | no |
| A new plan on each new map, against none | 76, 83 | 14, 24 | yes |
| A steeper price on lateness, two ways | 75, 77 | 13, 16 | no |
| A leaving relay plans again on each new map; a longer wait for advised moves | no change seen | | no |

We had tried choosing by the planned tree three times, and the rule against needless trades once, and
dropped them. Those calls had equal uplinks or spare seats. The faults need a strong member that is full.

Two rules showed no gain in these counts, and were kept for the `thin-far.toml` traces that they answer: shed
children wait for the transfer, and a subtree that the map already puts past the deadline may get no later.

## On seeds that nothing was tuned on
| | before | after |
| --- | --- | --- |
| The calls of 12 (seed 7404): 300 ms or more, and 400 or more | 130, 46 | 49, 9 |
| Their frames on time | 0.953 | 0.950 |
| `thin-far` with a cap of two and 10% loss (1,500 calls, seed 7505): failing calls, frames | 0, 0.777 | 1, 0.773 |
| The sweep at seed 60000: caused at a transfer, and at a leave | 38, 31 | 42, 23 |

**The sweep's transfers did not improve**, though on seed 30000 they fell from 50 to 31. What is left there is
mostly another fault: audio that waits in a modem's queue, behind a claim that is too high or video that fills
the uplink. Waiting for the speakers makes them upload twice for up to 120 ms longer, but that was not it:
33 calls of 500 such failed with the wait, 30 without, and 35 before any of this.

## What is left
- The map shows caps and room for video, but not room for audio. A plan may name a seat on a speaking phone
  that has none.
- The map knows nothing of loss, so at 20% it takes a deep tree for a comfortable one.
- A member behind a symmetric NAT may depend on one thin forwarder, before and after any handoff.
