# An unmute that waits leaves a deputy unheard

**Found by** independent testing with a page and the program, in every run.

**How it showed.** The server is down, and the host is alive. A moderator mutes a deputy, as every guest in a call of three is, and then unmutes her.
Nobody hears her until the server is back. Her page says "Mic on" throughout, and shows no notice of a mute.

**Cause.** A deputy was sent a mute before it was committed, but not the unmute. Nor could a held unmute lift a held mute of the peer itself, so that nobody went live
before her application knew of the mute. But the application was told only of applied mutes.

**Fix.** `HeldOrders` tells the application of every mute that is obeyed, and the list of members shows it. So the page switches its devices off at once, the rule is needless, and deputies get the unmute too.
When the mute is committed later, it does not switch off a microphone that she has switched on since.

**Tests.** `UnsavedOrders.AnUnmuteFreesADeputyOfALiveHost` and `PageMembers.AMuteThatWaitsForTheServerIsShownAndSwitchesOffOnlyOnce`, which failed before.
