# A still screen stays blank for a mute that it cannot rule out (open)

**Found by** independent testing of the rule that [judges each packet by when it was taken in](slides-shown-during-a-mute-are-sent.md), which brought it in.

**How it shows.** Both need an encoder that sends nothing while its screen stands still, and ignores requests for a keyframe. The next keyframe ends either.

| story | repeats | cause |
| --- | --- | --- |
| In a call with no host, a slide of several frames is made during a stall or an outage. It comes only when there is a host again | 4 of 4 | Only the host's word or the present root's echo clears a frame, and neither comes |
| A member was muted and unmuted while away, and shows such a slide as it starts | 14 of 15 | Entries have no time. An unmute just before its join may have come after those frames |

**Why the rule stays.** Without it, slides from behind a mute are sent. A blank screen is the lesser harm.

**Rejected.** Ending the wait after 5 s without a host, and ignoring an unmute that precedes the run's join. Each sends the slides of a mute if the presenter was cut off through it.

**Not tried.** A repeat could name when its oldest doubted frame was taken in. The root, which knows when it applied the unmute, could then judge it as it does any upload.

**Tests.** `KnownIssue.ASlideFromAnOutageComesInACallWithNoHost` and `KnownIssue.AMuteThatEndedWhileItWasAwayHidesNoSlideOfAReturningPresenter`, both expected failures.
