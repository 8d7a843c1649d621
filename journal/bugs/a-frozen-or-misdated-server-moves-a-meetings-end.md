# A frozen or misdated server moves a meeting's end

**Found by** tests from outside, of outages and wrong dates.

**How it showed.** A stranger got an ended meeting's chat from a server that had been frozen for 26 s, or had booted with the date at which it stopped. A short power cut ended the meeting if the server booted with an older date. A server that a quiet host could not reach said `forgotten`.

**Cause.** Heartbeats were dated when they were read, and stops by the server's date alone. Partners could therefore not trust each other's counts.

**Fix and cost.** [Each sign of a host is dated by evidence](../how-long-without-a-host.md), and partners share it.

**Tests.** In `withholding_test.cpp`: `AServerThatWasFrozenRevivesNoMeeting`, `NorDoesOneThatBootsWithTheDateAtWhichItStopped`, `MembersDatesTellHowLongServersWithAnOldDateWereDown`, `AServerThatAQuietHostCannotReachHidesNoChat` and `NorDoesOneThatWasCutOffFromEveryone`.
