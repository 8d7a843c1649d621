# An election in the middle of a change of seats

## The problem
A, B and C are the council, and B falls silent. A proposes the council {A, C} and is cut off before
anyone hears of it. C dies and B returns. A and B are a majority of the committed council, yet nobody
is elected: A's log says that it needs C, and B's log is too old for A's vote.

## When the proposer is alive
A leader may already undo an uncommitted change, by appending the committed council again. It did so
only toward a council that answers, which a leader that is cut off never has.

Which of the two councils is better to be left with depends only on their sizes.

| change | majorities |
| --- | --- |
| 3 to 2, 3 to 4, 5 to 4, 5 to 6 | Every majority of the new council is one of the old, and the old has more |
| from 2, 4 or 6 | The other way round |

So a leader that steps down now undoes a change from three or five seats, whoever answers. No set of
voters that could elect before is lost. The entry is appended in the leader's own term and before it
adopts another, so it is the `undoes` step that `models/host_change.pml` allows a leader at any time.
The model needed no change.

The entry makes the old host's log the longest of its term, so it refuses one ballot that it might have
granted. That candidate had its pre-vote without it. A host that has ordered a successor to take over
undoes nothing.

Letting a candidate choose between the two councils would cover the same cases, with a new rule of
election to prove.

## When it is not
The council is A, B, C, D and E. A proposes to drop E, and B stores that. A and D are then gone, and
B, C and E are a majority of the five. Compare two pasts.

1. Only B got the change.
2. D got it too, so it was committed. A then dropped C, which A and D can commit among the three
   that are left, and those two acknowledged a message.

B, C and E hold the same disks and memories in both. Electing one of them in the first past loses the
message in the second, so they must wait. The same holds for a proposer that has restarted, since its
disk may be old.

## A sleeper that misses every roam
The search also counts a member that sleeps while all others change address, and wakes with the
rendezvous down. The others keep probing its address, which brings it back within 2 s if it has no NAT.
Behind a NAT it does not: the NAT admits only addresses that the sleeper has sent to, and it knows no
address that still holds. Neither side can send anything that arrives, so only the rendezvous helps.

## What the undoing did to the search
The next search had `orphaned` in 19 of 400,000 calls (seed 40909), against 5 on an earlier seed. We replayed eight. In six,
the earlier code had no host for as long, and was not blamed. In the other two it had run differently by then.

The checker counts a peer as cut off while it lacks a majority of the newest proposal. That is now the undoing, which has
reached nobody, while a voter's log still ends in the change. So the stated limit, which used to be excused, now counts.

We tried counting an undone change for peers that cannot reach the member who undid it. All eight then passed, but a review
rejected it: a later leader's first entry replaces that member, which excuses the very case that the undoing mends, and a
change that commits after its undoing is forgotten. The checker stays as it was. It would need the set of all who undid it.

The review also saw what the product could do better. The undoing is appended as the leader steps down, and so is never
sent. In calls 63572 and 65706 its author stayed up for 2 s and 0.2 s, apparently within reach of a voter.

## Since seats are kept
Most of these changes removed a voter that had just fallen silent, which is when the host is likeliest to be
lost too. [Such a seat is now kept](absent-voters.md) until another is added. The checker owes a host only to peers that
reach a majority of every council that may be in force.
