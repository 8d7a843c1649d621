# A page was heard after a mute that it had slept through

**Found by** independent testing of the meeting page, on a path of 80 ms each way.

**How it showed.** A member was muted and unmuted while its program was paused. When it woke, its microphone was heard until it had caught up with the log:
1 s behind 550 lines of chat, and up to 9 s on busy cores.

**Cause.** The page switches its devices off when it is told of the mute. The root let the member in from the unmute on, which came first.

**Fix.** At the host a mute outlasts its unmute until the target says that its log has it (`UnconfirmedMutes`), and what was captured before then stays out.
The target obeys a mute of its own that it holds until it has applied it, even if it holds the unmute too.

**Rejected.** Holding back everyone who wakes until their log is complete. That would cost each pause a gap, and silence a sleeper who wakes without a host.

**Tests.** `WhoIsHeard.AnUnmutedMemberOnlyOnceItHasLearnedOfTheMute` and `.NotAnUnmutedMemberBeforeItHasAppliedAMuteThatWaitsForItsDisk`, which failed before.

**Cost.** None if the target had the mute before the unmute. Otherwise it is heard from its next word to the host, up to 2 s after it has caught up.

**Limits, by reading.** A host that took over since the mute holds the member back only from its first word, and a root that is not the host does not at all.
The application still needs a moment between the event and its switch.

**Since then** [a pledge in each upload](unmuted-member-stays-silent.md) has replaced the report to the host, and with it this cost and the first limit.
