# A newcomer ends a meeting as the servers' network returns

**Found by** a test from outside under random load, in 7 runs of 8.

**How it showed.** A server was unreachable for 36 s while members talked on. Someone who arrived a second before its return began a new meeting.

**Cause.** A winner let members go first only if it had itself seen an outage, or the server had restarted.

**Fix.** If the last host fell silent within the hour and others are still on the roster, someone who is not marks no end in the 2 s after the servers first answer it.

**Tried.** When those on the roster waited too, whether 4.5 s or 2 s, seven members who all restarted outbid each other, and went over 6 s without a host.

**Cost.** The first to come within an hour of a meeting that nobody closed waits up to 2 s longer.

**Test.** `MeetingInAnOutage.IsNotEndedByOneWhoArrivesJustAsTheServersNetworkReturns`.
