# A speaker's child heard what the root had dropped

**Found by** independent testing of [judging each packet by when it was taken in](frames-of-a-short-stall-are-sent.md).

**How it showed.** A talker that relayed to a child missed a mute and its unmute in an outage of 0.25 s. The child put out the speech in between, in 16 of 34 mutes.

**Cause.** The echo of one packet releases all that the speaker holds from before it, back to the last unmute that it knows of. The echo came back before the log.

**Fix.** [The host now lets the speaker in only once it has the mute](heard-after-a-mute-it-slept-through.md), so no later packet is echoed before that. The limits there apply.

**Test.** `WhoIsHeard.AnUnmutedMembersChildDoesNotGetWhatItSaidDuringTheMute`, which failed before.

**Cost.** None beyond that fix's.
