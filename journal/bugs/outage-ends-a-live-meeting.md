# Whoever is first after an outage ends a live meeting

**Found** by tests from outside, of outages and of a tab whose clock is set.

**How it showed.** Members met on through over 30 s without the server. A newcomer, or a host that had napped, reached it first and began a new meeting, which freed a muted heckler. So did an outsider
who came while a whole office was offline, and a hosting tab whose clock was set forward.

**Cause.** Any winner who found 30 s of silence marked the end at once. A woken host did so by its own clock alone.

**Fix.** A woken host steps down, and only an election's winner marks an end. After an outage or a sleep, a winner who cannot vouch for the meeting gives its members 4.5 s. If the meeting is split
all the same, the ledger keeps its mutes and limits aside, and they stand again when one of those who stayed together returns. See [the meeting's boundary](../meeting-boundary.md).

**Tests.** `MeetingInAnOutage.*` and `BetweenMeetings.OrdersStandAmongThoseWhoStayedTogetherWhoeverCameMeanwhile`.

**Cost.** Up to 4.5 s for the first to come after an outage or a sleep, if others never said goodbye. After a split, newcomers miss the chat from before it.
