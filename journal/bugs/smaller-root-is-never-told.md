# Two roots stay apart though one member reaches both

**Found** by the random search, and shown on real processes by independent testing.

**Cause.** Only a member of the smaller tree introduced the roots. One of the larger tree that heard the smaller root did nothing, though it could feed it.

**Fix.** That member has its own root raise its epoch if need be, and passes its call on. It does so only if it has room for the other root, which
would otherwise give up its tree for nothing. Trees of equal size are introduced too, and one of the two sides waits longer.

Simply passing the higher epoch's call to the lower root would cover every case. But a member that only overhears a small root could then make
its own root yield to one that hears nobody.

The first version counted its own tree by the entries on the map. A new root inherits those of the whole call, so a small tree could take itself for the
larger. It now counts those who hang from the root.

**Test.** `Roots.TheSmallerIsInvitedByAMemberOfTheLargerTreeThatAloneHearsIt`.

**Cost.** None.
