# Promoting a stand-in was not announced

**Found by** independent testing of the library.

**How it showed.** `members()` changed, since the guest was no longer a stand-in, and no `kMembers` came.

**Cause.** The event was sent only when the list of moderators' names changed. A stand-in is on that list before and after.

**Fix.** It is also sent when the call gains or loses its stand-in.

**Test.** `Orders.PromotingAStandInIsAnnounced`.

**Cost.** The JSON interface then prints `moderators` with the same names again.
