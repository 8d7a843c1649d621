# A planned move can take a later gap past 300 ms (open)

**Found by** the simulator's `phones` and `meetings` scenarios, with each call played again without its handoffs.

**How it showed.** In call 571 of `phones` on seed 12, a change of speaker left a gap of 352 ms, and 277 without the handoff.

**Cause.** Whoever stops speaking waits for the next voice's whole way through the tree. A move keeps audio within 400 ms, so it may put a member deep enough for that wait to pass 300.

**Not fixed.** It would take refusing moves that keep every packet playable. That was not tried.

**Not traced.** In call 58 of `meetings` (seed 60127, scale 0.3, at f0f61e8) a phone had no timely audio for 1.2 s, from 0.3 s after it had moved a level deeper. Its parent and grandparent had no gap.
At abd6475 that call goes otherwise, and the gap is 149 ms, which shows nothing.

**Test.** `ASpeakerThatHasMovedDeepHearsTheNextWithin300Ms` is the expected failure.
