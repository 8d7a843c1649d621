# A healthy server tells an earlier host to reopen, which erases every meeting since

**Found by** a test from outside, of restores.

**How it showed.** A second moderator reopened a call and held a meeting. The founder came the week after, and was told to `reopen`. That replaced the log with hers, without the meeting or its ban.

**Cause.** Only hosts and deputies had receipts. If a reopener had none, the server let any earlier host take the record back, and answered that host as if it had forgotten the call.

**Fix.** A reopener without a receipt yields only to a receipt that shows it banned, or to someone of whom its list has never heard. That right no longer changes the standing of anyone whom the list admits, and never sets `needs_reopening`. A moderator is offered it only once her log has proved not to fit, or if the list keeps her out. Moderators now [get receipts](moderator-cannot-reopen.md) too.

**Cost.** A moderator whom a reopener has banned cannot take the call back unless her receipt shows his ban. An empty server cannot tell that story from a rightful kick.

**Tests.** `AHealthyServer.AsksNoEarlierHostToReopenAgain` and `TakingBack.NotFromAReopenerWhoHadNoReceipt`.
