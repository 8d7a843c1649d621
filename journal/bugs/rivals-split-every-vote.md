# Members who restarted together elected nobody, or three hosts in a row

**Found by** the random search: seed 90210771, calls 2819 and 4244, at 64107c20.

**How it showed.** Eleven members restarted at once, and had no host for 10 s and twelve terms. Where one did win, the losers unseated it twice within 1.5 s.

**Causes.** Runs that have yet to join know no order of succession, so they all stand at once.

1. Each of three servers voted for the first ballot that it got. It then ignored those that it had refused for 400 ms, but not the one that had its vote. So each server's favourite was first again in the next term.
2. A loser's next ballot could get a vote before the winner had shown its own.
3. Everyone knocks at a new host at once. On an uplink of 2 Mbit/s, its objection then missed the probe's 120 ms.
4. A run that had looked for a host for 1.4 s went on standing against each new one at once.

**Fix.** After a vote, a server holds all ballots for 400 ms or two round trips, and refuses them if the vote is used meanwhile. Otherwise it takes them in the order of the members' ids, which is the same at every server.
The winner of a contested vote has a second more to answer a probe. A run that has yet to join looks for each new host as long as for the first. From its second refusal on, a candidate waits as long as its ballot took, for slow disks.

**Tried.** Giving every new host that second delayed the successor of one that died at once, which `ASuccessorStoresItsFirstEntryWithinAProbeAndTwoWrites` forbids.

**Tests.** `Rivals.*` in the keeper's tests, which both failed before, and `MembersWhoAllRestart.ElectOneHostAndKeepIt`, which failed on 3 seeds of 12.

**Cost.** If a winner dies before its first write, the next vote comes up to 400 ms later. If it had rivals and dies within a second, up to 1 s later.
