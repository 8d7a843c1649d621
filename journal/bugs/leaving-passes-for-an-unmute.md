# A muted person who left was told of an unmute

**Found by** independent testing of the page.

**Cause.** The page compared its own entry in each roster with the last. A leaver has no entry, which read as not muted. So
did a member who was dropped and was being let in again, and the room would then have let it switch devices on.

**Fix.** Only the room says whether its member is muted, and only an entry changes that. It writes the line too.

**Tests.** `test_a_muted_person_who_goes_is_not_told_of_an_unmute`, `RoomTest.BeingOffTheRosterIsNoUnmute`.
