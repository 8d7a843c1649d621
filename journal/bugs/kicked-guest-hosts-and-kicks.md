# A kicked guest hosted alone, and its kick was carried into the live call

**Found by** independent testing of moderation.

**How it showed.** A guest left and was then kicked. It started again with its folder, found nobody under its old invite, hosted, stood in for the
moderator, and kicked a member. A passing guest carried that kick into the real call, and a moderator was out for good.

**Cause.** Two things: a stale log could host, and "a kick in either history holds" accepted kicks with no author and no signature.

**Fix.** With [going on only by election](early-leaver-drops-acknowledged-events.md), the guest waits for voters who will never vote for it. Kicks are no longer carried. Those that are in stored logs still apply.

**Tests.** `WeeklyMeeting.AKickAfterTheOrganiserLeftHolds`, and `test_a_kick_that_was_carried_over_holds` for stored ones.

**Cost.** None beyond that rule's.
