# A member of the larger part was told that it was in the smaller

**How it showed.** A host heard nobody for 5.3 s at 20% loss, while all heard it. In one call of eight, a member then said `disconnected`, and that it was in the smaller part of a split.

**Cause.** An outnumbered host told that to everyone whom it had heard since the split. As the split healed, that included the first of the larger part to get through.

**Fix.** The host's part is fixed when it learns that it is outnumbered: those who follow it then.

**Test.** `KeeperCouncil.ADeafHostDoesNotTellTheLargerPartThatItIsTheSmaller`, which failed before.
