# Minutes list someone who never came

**Found by** a test from outside, of the page over several meetings.

**How it showed.** A latecomer on `lanternhall-meet` left early, and came to the next meeting. The first meeting's minutes then listed someone who came only to the second.

**Cause.** A latecomer misses the others' joins, so the minutes take names from the list of members at each removal and at the end. The library's list is today's, while the events were the last meeting's.

**Fix.** The list is not used for events that come while the member is joining.

**Test.** `RoomTest.MinutesOfAMeetingThatIsCaughtUpOnListNobodyOfTodays`.

**Cost.** None.

**A restart.** A latecomer's `lanternhall-meet` that restarts has no list from before it came, so a member who said nothing and was removed was not in its attendance. A page reads that list from its snapshot. A kick alone cannot stand in for it, since its target may have left in an earlier meeting. So the event now says whether its target was present. Everyone else who was there is named by their own leave. Test: `RoomTest.ARestartedLatecomerListsASilentMemberWhoWasRemoved`.

**A second fix.** The first took `joining` to mean catching up, but a join of over 5 s says `disconnected`. A flag for having been `connected` then failed for a member who slept. The room now notes who is present whenever it becomes `connected`, and no longer at a kick or an end: `RoomTest.ALatecomerWhoSleptListsThoseOfItsOwnMeeting`.
