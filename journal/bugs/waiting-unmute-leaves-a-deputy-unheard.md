# An unmute that waits leaves a deputy unheard

**Open.** Found by independent testing with a page and the program, in every run.

**How it shows.** The server is down, and the host is alive. A moderator mutes a deputy, as every guest in a call of three is, and then unmutes her.
Nobody hears her until the server is back. Her page says "Mic on" throughout, and shows no notice of a mute.

**Cause.** A deputy is sent a mute before it is committed, and `ControlLog::note_held_orders` lets no held unmute lift a held mute of the peer itself. That rule
keeps anyone from going live before her application knows of the mute. But the application is told only of applied mutes.

**What would mend it.** The room needs to learn of a mute that is obeyed but not yet applied. It could then say so and switch the devices off, and the unmute could count.

**Test.** `UnsavedOrders.KnownIssueAnUnmuteFreesADeputyOfALiveHost`.
