# The last meeting's orders strike in the next

**Found** by a test from outside of [the meeting's boundary](../meeting-boundary.md), which had caused it.

**How it showed.** Two housemates lost their line, and the meeting ended without them. Their return in the next one undid an `unmute` and a `who_may_chat`, and their microphone was heard.

**Cause.** Having stayed together restored all the old orders, over later ones, and kept the devices on.

**Fix.** A later order cancels the one that was kept aside, and no mute is kept of someone who said goodbye. A run keeps its devices and requests only if it was still on the roster at a host's mark.

**Test.** `BetweenMeetings.TwoWhoWereDroppedTogetherUndoNoOrderOfTheNext`.

**Cost.** None.
