# Hands, microphone mutes, limits and posts

A chair could only mute one person's whole media, for good, or kick them.

**Every new request is an indexed event.** `promote` and `unban` have no index, and following them would have spared old programs any new kind.
But then no acknowledgement would say where a vote lies among others, and the checker's rules for order, gaps and loss would not cover them. Old programs meet
a new kind only once somebody uses it.

**The time is in each entry**, flagged in the byte of its kind, for 6 bytes. An entry of its own for each second would have doubled a quiet call's rows at
the keeper, at about 170 bytes each. No signature covers it, since the host adds it.

**A microphone mute moves its owner's own switch.** A second kind of mute in the ledger would have needed an event for each undoing, a wait for the
log before anyone could speak, and a second owner of "may I send?". The state folder notes the last one that it obeyed, or a restart would
obey it again after its owner had switched on.

**A mute ends with an `unmute` event**, which the host logs for each. Clearing mutes silently at a meeting's mark would have left every program
that follows events believing in them. The first version lifted mutes after a power cut that took the server too, because a fresh server takes any returning host for the
first of a new meeting. The test of real processes caught it. The mark now says whether the servers were fresh.

**The end has each member leave in good order.** Emptying the roster in one entry would have removed voters who still hold seats.

**A recorder who is dropped stays noted, though not shown.** Its run may come back by itself, still recording.
