# Modelling crossed handoffs

## The problem
A single child's handoff had been modelled. Children that compete for one slot, or that move under
each other at once, had not, and those are the races that a random simulation hits rarely.

## What was tried
| model | result |
| --- | --- |
| Four peers, any child may try any parent, a change of host at any time, 2 attempts in the call | 3.5 million states, 12.5 s, no error. Two attempts cannot form a ring of three or a rollback |
| The same with 3 attempts | not finished after 30 s |
| Six named races of 2 to 4 attempts, every rule active in each, and feed datagrams for a released edge left out | 0.85 million states, 2.2 s, no error |

The last is `models/handoff.pml`. Naming the races turns a product of choices into a sum. The price
is that a race nobody thought of is not searched, so the seeded simulation still matters. As a
check on the choice of races, each rule is taken out in turn, and some race must then break a promise.

Messages are flags that are never cleared, not channels. A receiver may act on a flag at any later
step, repeatedly or never, which gives loss, duplication and reordering with no queue to bound.

## What it showed
No counterexample to the rules as built. Each of these is needed:

| without | what breaks |
| --- | --- |
| the label check; its strictness; the same check on a rollback | a loop |
| the fence on arriving datagrams | a loop: a label taken from an old parent lifts a child above its present one |
| a new host dropping its parent as its label rises | a loop |
| burning a failed generation; a new generation for a rollback | a dead generation is used again |
| the winning attempt ending the others | the child's generation goes back |
| counting reserved slots | a parent is overbooked |
| the generation in a release; refusing older asks; the child's lease ending first | the child swaps to a feed that has closed, or loses the one in use |

The fence was the surprise. It is there to keep media from two parents apart, but loop freedom
rests on it too, so no datagram may reach the label before it has passed the fence.

## What it leaves out
Restarts and boot ids, real time (a lease is only an order of events), liveness, and a parent that
revokes a feeding slot, which the child handles as it would that parent's death.
