# A mute soon after a stall blanked a slide that everyone had seen

**Found by** independent testing on real processes.

**How it showed.** After a stall or cut of 0.7 s, a presenter shows a slide of three frames, which viewers get. It is muted and unmuted, and the unchanged slide does not return.

**Cause.** The mute was dated back to the start of the silence until the host's next word, so frames that had been sent since counted as private.

**Fix.** [That guess is gone](frames-of-a-short-stall-are-sent.md), and a mute spares a frame that the host has echoed.

**Test.** `StillScreen.ChangesThatWereSeenBetweenAnOutageAndAMuteAreKeptThroughIt`, which fails on the commit before that change.

**Cost.** None beyond that change's.
