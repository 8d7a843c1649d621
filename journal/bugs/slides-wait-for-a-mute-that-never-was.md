# A still screen stays blank for a mute that it cannot rule out

**Found by** independent testing of the rule that [judges each packet by when it was taken in](slides-shown-during-a-mute-are-sent.md), which brought it in.

**How it shows.** Both need an encoder that sends nothing while its screen stands still, and ignores requests for a keyframe. The next keyframe ends either.

| story | repeats | cause | state |
| --- | --- | --- | --- |
| A member was muted and unmuted while away, and showed a slide of several frames as it started | 14 of 15 | Entries have no time. An unmute just before its join may have come after those frames | Fixed |
| In a call with no host, such a slide is made during a stall or an outage. It comes only when there is a host again | 4 of 4 | Only the host's word or the present root's echo clears a frame, and neither comes | Fixed while every member is heard |

**Fix.** Whoever gets a knock says how long ago it applied the knocker's last unmute. That can only make the unmute seem later than it was. A run judges its
kept frames once it may send, and spares those taken in after that time. If no such word has come, they are dropped as before.

Independent testing found that members who had restarted since had no such word to give. They now date an unmute that their folder held by their own start
(`PastMute.AMuteFromBeforeTheOthersRestartedHidesNoSlide`). Nobody can date one from before its snapshot.

**Rejected.** Ignoring an unmute that precedes the run's join. That sends the slides of a mute that ended while the presenter was knocking.

**Tests.** `PastMute.AMuteThatEndedWhileItWasAwayHidesNoSlideOfAReturningPresenter`, which was an expected failure, and `.OneThatEndedAfterItHadStartedStillHidesItsSlides`.

**Cost.** One more kind of message, sent only to a member that has been unmuted.

**The second.** With only the servers down, a frame is cleared once every member has been heard twice since, 4 s apart, as their orders have come by then. That can take 25 s (`PastMute.ASlideFromAnOutageComesWhileOnlyTheServersAreDown`). It cannot be done without them all. The presenter and its viewers cannot tell a majority that has crashed from one that is out of reach and has muted the presenter.
They get the same datagrams in both calls, so any rule that sends the slide in the first sends a slide from behind a mute in the second. A blank screen is the lesser harm.
`PastMute.ASlideFromAnOutageStaysPrivateWhileOthersMayHaveAHost` is the first call. `PastMute.ASlideFromAnOutageStaysPrivateWhileTheHostIsOnlyOutOfReach` is the second.
