# No host once the first server has died after growing to three

**Found by** a test from outside, of three servers.

**How it showed.** A lone server grew to three during a meeting, and later died. After four or five hosts had left, nobody could host.

**Cause.** Only a member that was connected to the keeper learned the other two addresses, and it forgot them when it closed that connection.

**Fix.** A member keeps them, and the host puts them in its heartbeats if the invite leads to fewer than three.

**Test.** `AnInviteThatLeadsToOneServerOfThree.OutlivesThatServerAndAnyNumberOfHosts`.

**Cost.** One byte in each heartbeat, and up to 60 in such a call. A page that was loaded before the growth can reach only its first server, so it is told to reload.
