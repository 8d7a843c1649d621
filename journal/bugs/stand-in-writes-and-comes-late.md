# A stand-in writes under a limit, and comes late

**Found** by a test from outside, and by trying the page.

**How it showed.** A stand-in could write while only moderators might. After the chair's page died, a stand-in came in 30 s, where 10 s is promised.

**Cause.** The limits asked for any moderator. A silent moderator counted as attending until she was dropped.

**Fix.** The limits ask for an appointed moderator. Ten seconds of silence count as absence, while the host is itself confirmed.

**Not changed.** The last moderator cannot lift a mute that another put on her, since the manual promises that nobody can. She can promote someone who does.

**Tests.** `MissedOrders.AStandInIsAGuestUnderALimitOnChat` and `AGuestStandsInForAChairWhoHasBeenSilentForTenSeconds`, which failed before.

**Cost.** None.
