# A crowd's moves fail when their candidate moves too (open)

**Found by** `test_thirty_peers_ask_for_eight_slots_at_once`, once in 39 runs on a busy machine. It passed 30 of 30 at b559ea9, which is too few to say that the fault is new.

**How it showed.** Thirty members ask for a newcomer's eight slots. Eight were granted one, but only two moved. The other six were refused with "no media came from the new parent before the lease ended".
Nobody was overbooked.

**Cause.** Not traced. The candidate itself moved, 15 ms after its first child had swapped, under one of those who held its slots. So it may have held the other commits until their leases ended.

**Test.** None shows it reliably, so there is no expected failure. The test above is unchanged, and can fail by it.
