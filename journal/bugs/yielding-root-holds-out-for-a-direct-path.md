# A root that had lost held out for a direct path

**Found by** the random search at b559ea9: 107302/7861 and 107332/9392 (seed/call, of 10,000). Two roots lasted about 4 s.

**Cause.** In both, every free seat in the winner's tree was behind a relay. The loser searched like any orphan, which hails relayed members only after a second or three refusals. It went on as a root meanwhile.
A member that had yet to join granted it a slot that could not open, which kept it from guessing further.

The time before that was spent as designed. In the first call a rendezvous came back empty, and took 2.6 s to refill. In the second the roots had no path to each other, and members took 3.4 s to introduce them, since each raised its epoch.

**Fix.** A root that yields hails relayed members from the start. Among the offers that it has, a direct one with room still comes first.

**Test.** `YieldingRoot.TakesARelayedSeatAtOnceWhereThereIsNoOther`. Each call was also played at b559ea9 in ten versions that differ by up to 1.2 ms on every path from shortly before the failure.
Nine of each kept two roots for too long, and none did with the fix.

**Rejected.** Making such a root desperate at once clears them too, but it then takes slots without video and displaces leaves in every meeting of two roots.

**Cost.** Up to twelve hails in a round, from six. The root may take a relayed seat where a direct one would have come free a moment later, and moves off it after 3 s.

**Left.** The checker's 3 s run from when a path exists. A refill of up to 4 s, or a slow introduction, can still use them up alone.
