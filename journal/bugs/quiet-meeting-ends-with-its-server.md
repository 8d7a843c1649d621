# A quiet meeting ended if all crashed as the server lost the call

**Found by** a test from outside, of restores. [An earlier fix](members-refill-a-server-badly.md) caused it.

**How it showed.** Under `members`, a meeting that had logged nothing for 30 s ended, though everyone was back at once. A latecomer got none of its chat.

**Cause.** The date of the last entry stood for that of the last host. Nothing else on any disk told a quiet meeting from one that had lapsed.

**Fix.** A voter's folder notes the date every 5 s while it has a host. Either that or the last entry shows that the meeting goes on. The date ends the header, so earlier headers read as before.

**Tried.** The note alone. It is some seconds stale, and so ended meetings early that had just written.

**Tests.** `ACouncilOfMembers.NorOneThatHadLongBeenQuiet` and `NorOneThatIsBackJustInTime`.

**What is left.** The note can be 8 s old, so such a meeting can end after 22 s without a host. To round it up would give a lapsed meeting's chat to a stranger. See `AQuietMeetingHasAllOfItsThirtySecondsAfterSuchACrash`.

**Cost.** Under `members`, each voter writes its folder every 5 s.
