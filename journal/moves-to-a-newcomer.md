# A move to a member that has just joined

`test_moves_and_transfers_at_20_percent_loss` asks for a move as soon as seven peers are connected, and
was refused about once in 2,000 or 3,000 runs. In the run that was kept, the move had not gone through after
0.9 s, probably for want of a direct path. The target's parent then moved under the mover, so "the new
parent is below this peer" was true.

The same set-up as a story never gave that refusal, but showed a commoner one: the target was
connected, and its join had not reached the mover. A request now waits up to 500 ms for its name.
Seeds 100,000 to 149,999, not used in development:

| refusal | before | after |
| --- | --- | --- |
| no member has that name | 18 | 1 |
| there is no direct path | 2 | 2 |
| no media came before the lease ended | 1 | 1 |

The price is that a mistyped name is refused after half a second, and not at once. A later request ends
the wait, or a correction would have met "another move is under way". Five public scenarios gave the
same reports as before (seed 611, 60 to 80 calls each).

Not built: a mover could refuse a planned child that has its target below it. That would close the
kept case, but not an advised move that ends just before the request is read.
