# Slides that were shown during a mute were sent after it

**Found by** independent testing of screens on real processes.

**How it showed.** A muted presenter went through some slides. After the unmute every listener got all of them, and not only the last.

**Cause.** [An earlier fix](screen-shared-during-a-mute.md) made the sender keep its screen under a mute, so that the present picture can be
repeated. But a repeat is every frame since the last keyframe, and each of those is a picture.

**Fix.** While it is muted, the sender keeps its screen only if no frame but the last is from the mute. Otherwise it keeps nothing, and the encoder is
asked for a keyframe after the unmute. If the sender has been out of touch for over 5 s when it hears of a mute, that counts from the last time at
which it knew of every order.

Independent testing then leaked slides through a stall of 2 s. So a mute also counts from the start of any recent silence of 500 ms, in which no feed came or the peer stood still.

**A first try** always counted from when the sender last knew of every order. An existing test showed that a screen which had changed just before a mute no longer came back after it.

**Rejected.** Sending the frames with a label that hides them: they would still be sent. Keeping nothing under a mute would undo the earlier fix.

**Tests.** `StillScreen.ASlideThatCameAndWentDuringAMuteIsNeverSent` `ASlideFromBeforeThePresenterHeardOfAMuteIsNeverSent` and `ASlideFromAShortOutageInWhichAMuteCameIsNeverSent`.

**Cost.** With an encoder that ignores requests, a screen that changed twice during a mute, or in an outage before it, is not shown until its next keyframe.
A presenter who is cut off from before a mute until after its unmute had not been told, and is treated as after any outage.

**Since replaced.** That last case sent slides from the time of the mute, and so did a shorter outage. [One rule](frames-of-a-short-stall-are-sent.md) took the place of both thresholds.
