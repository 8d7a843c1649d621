# A moderator who cannot catch up displaces the stand-in

**Found** by independent testing, and repeated in a story.

**Cause.** A moderator counted as attending from its `join` on. One that could not fetch the log up to that join could give no order, so nobody could.

**Fix.** The host treats such a member as one that is away: after 10 s it names a stand-in, who lapses when the moderator has caught up. A new host hears everyone before it ends a stand-in's turn.

**Not taken.** The `join` itself still ends the turn. Stored logs are replayed by that rule, so those 10 s remain.

**Test.** `LaggingModerator.LeavesTheChairToAStandInUntilItHasCaughtUp`, which failed without the fix.

**Cost.** None.
