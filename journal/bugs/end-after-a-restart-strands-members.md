# Under `members`, an `end` just after a server's restart left the next meeting waiting

**Found by** a test from outside, of restarts.

**How it showed.** All exited with 0, and next week the chair waited for the last two voters.

**Cause.** A lone server votes for no new host in its first 4 s, so it could not take the seats over. The voters gave up after 2.4 s.

**Fix.** Voters stay while a server that answers is about to vote.

**Test.** `MembersAndKeeper.AnEndJustAfterTheServersRestartLeavesNobodyToWaitFor`.

**Cost.** Such a leave takes up to 5 s. With the server down, [voters cede their seats](end-in-an-outage-strands-members.md).
