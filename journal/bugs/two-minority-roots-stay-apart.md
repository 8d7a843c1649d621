# Two roots stayed apart while neither had half of the call

**Found by** the random search at b559ea9: seed 107303, call 5380, of 10,000.

**How it showed.** Two housemates behind a symmetric NAT kept a root of their own for 17 s, beside a tree of four or five. One of them heard the other root through a relay. The call had no host meanwhile.

**Cause.** A member introduced its root to a larger one only if that had over half of the roster, and [invited](smaller-root-is-never-told.md) one only if it was no larger. A tree between those sizes got neither.
With no host, the roster keeps its dead, so that is common just when it matters.

**Fix.** A tree with more members than the member's own, by its map, counts as the larger too. Not amid a transfer, whose map is still the old root's.

**Test.** `Roots.AreIntroducedThoughNeitherHasHalfOfTheCall`. The call was also played at b559ea9 in ten versions that differ by up to 1.2 ms on every path from shortly before the failure: ten fail, and none with the rule.

**Cost.** A root can now be made to yield to a larger tree that has no seat for it, or that does not hear it, though that tree has under half of the call. That was already so where the root heard the other itself.
