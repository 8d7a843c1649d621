# A newcomer ended the meeting that had just let it in

**Found by** the simulator: `lanternhall search --meetings --seed 88001 --call 1336`.

**How it showed.** Members came back from 36 s offline, and their host logged a waiting newcomer's join. The newcomer was elected in that moment, signed everyone off, and brought the mutes back between the two meetings.

**Cause.** It went by what the servers had said just before, which was that nobody hosted. Its log then showed it to have been in the last meeting, whose mutes it therefore resumed.

**Fix.** A winner that finds its own run's join in the log, within 30 s of its start, ends no meeting.

**Test.** `MeetingGoesOn.UnderANewcomerWhoIsElectedJustAsItsHostLetsItIn`.

**Cost.** None that is known. A newcomer who wins before the host has logged it still splits the meeting.
