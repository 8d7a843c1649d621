# The page says "You have left" when the chair ends the meeting

**Found** by a test from outside, in real browsers.

**How it showed.** If anyone was muted at the end, no page said that the meeting had ended, and the minutes said "Di unmuted Di".

**Cause.** The mute's end is an event after `end`, with its subject for an author. The room took any event but a leave for the start of a later meeting.

**Fix.** Only a join does that now. Nothing after the end is narrated.

**Tests.** `AndEveryPageTellOfTheEndThoughSomeoneWasMuted`.

**Cost.** None.
