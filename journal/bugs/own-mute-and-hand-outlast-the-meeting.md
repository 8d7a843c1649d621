# A moderator's own mute, and the last hand, outlast the meeting

**Found** by tests from outside.

**How it showed.** A moderator who had muted herself was still muted at the next meeting. The last person to vanish came back with her hand up, and with neither a `leave` nor a `join`.

**Cause.** A meeting's end lifted only mutes by another. It left the roster as it was, so a return a week later passed for a quick restart.

**Fix.** The end covers every mute and hand, and everyone is signed off before the next meeting.

**Tests.** `BetweenMeetings.AModeratorsOwnMuteEndsToo` and `TheLastToVanishLeavesAndJoinsAndHasNoHandUp`, which failed before.

**Cost.** None.
