# A newcomer ends a meeting as the servers' network returns

**Found by** a test from outside under random load, in 7 runs of 8.

**How it showed.** A server was unreachable for 36 s while members talked on. Someone who arrived a second before its return began a new meeting.

**Cause.** A winner let members go first only if it had itself seen an outage, or the server had restarted.

**Fix.** If the last host fell silent within the hour, and the log does not end with its meeting, an outsider does not stand in the 2 s after the servers first answer it.

**Tried.** Waiting after the election, as is done after an outage. Seven who came together then outbid each other, and went over 6 s without a host.

**Cost.** The first to come within an hour of a meeting that nobody closed waits up to 2 s longer.

**Test.** `MeetingInAnOutage.IsNotEndedByOneWhoArrivesJustAsTheServersNetworkReturns`.
