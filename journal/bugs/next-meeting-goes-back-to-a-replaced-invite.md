# The next meeting went back to a replaced invite

**Found by** independent testing of invites.

**How it showed.** A guest left between two replacements of the invite, and came first to the next meeting with the newest one. It hosted, and
a stranger with the replaced invite got in, while the moderator stayed apart.

**Cause.** The guest's older log became the call's, and a peer that has caught up takes its secret from the log. The secret's handling was right; the log was not the newest.

**Fix.** None of its own. With [going on only by election](early-leaver-drops-acknowledged-events.md), the guest hosts nothing, and catches up only on a log that has every replacement.

**Test.** `test_a_kick_after_the_organiser_left_holds_at_the_next_meeting`, in which a stranger waits with the invite that the first to come still knows.

**Cost.** None beyond that rule's.
