# A split meeting lifts a mute or kick that waits

**Found by** a test from outside, of outages.

**How it showed.** After an outsider had begun a meeting, the kicked guest heard the office again and read lines that followed the kick.

**Cause.** A waiting order stood only while its author was on the roster, and a split signs everyone off. The outsider knew of no such order, and passed media on.

**Fix.** Those who stayed together go on obeying an author who has yet to rejoin. While they shun someone, they serve nobody from outside their own meeting.

**Cost.** Such a newcomer waits for media until the kick is saved, or 6 s if its author has gone.

**Tests.** `SplitMeeting.AnUnsavedMuteHoldsThroughIt` and `.AnUnsavedKickHoldsThroughIt`.
