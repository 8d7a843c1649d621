# Under a keeper, a member who had gone was sometimes never dropped

**Found** by the test that freezes a real browser, once pages used the keeper. The others listed it for over 90 s.

**Cause.** A host drops nobody unless its council has confirmed it within the last 800 ms. It looks for absent members
once a second, and an idle keeper confirms it once a second. The two keep in step, so every look could come in the
200 ms before the next confirmation.

**Fix.** A look that finds someone gone, and no recent confirmation, is repeated after 250 ms.

**Test.** `Meeting.DropsAHostThatHasGoneAndClosesItsConnections/Keeper` in `tests/tab`.

**Cost.** None on the wire.
