# A dead member was "back" after one's own pause

**Found by** independent testing of presence.

**How it showed.** A peer that had been stopped for 3 s reported a killed member as no longer silent, and then as silent
again.

**Cause.** A peer that has heard nobody drops its list of the silent when it hears someone again, since the fault may have
been its own. So does one whose parent stops repeating the list. Both also dropped what had been known before.

**Fix.** It goes back to the earlier list. A member leaves that when it is heard, or when a parent's list lacks it, and is
hailed meanwhile.

**Test.** `Presence.ADeadMemberIsNotBackBecauseAnotherWasAway`.

**Cost.** One hail in 2 s to each silent member, from a peer whose parent sends no list.
