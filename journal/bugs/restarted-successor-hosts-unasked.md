# A restarted successor hosted, and the transfer was refused

**Found by** independent testing of [the fix for a refused transfer](refused-transfer-whose-successor-hosts.md). It is older than that fix.

**How it showed.** The successor crashes just after its crown, and is restarted within half a second. It hosts the next term, and the request is `refused`. It showed in about 20 of 120 such transfers.

**Cause.** The order to stand named a member, so it reached the new run. What that run stood for had died with the old one, so it wrote no record.

**First fix.** The order names a run.

**What failed.** Sweeps of the crash's moment never gave the wrong answer in stories. The test therefore loses the order, and sees that the new run stands only once, when it has been asked itself.
On real processes the sweep failed 3 times in 3 before the fix, and passed 3 in 3 after.

**That was not enough.** In a pair, a successor that had won and crashed before its record resumed as the last writer. Independent testing also found a window in calls of three and four:
a crash 145 to 210 ms into a transfer on paths of 30 ms, and a restart within 0.2 s (31 of 60 swept moments). We guessed that the order still reached the new run, and had a run without a seat
ignore it. That changed nothing, and was undone.

**Cause,** traced on real processes. The crowned run dies. The old root takes the new run's datagrams for signs that the winner lives, and stops reigning 2.7 s later. The new run wins the roll call,
and the host's role follows it, as planned. It has had no crown, and so owes nothing. An asker who is a moderator is then acknowledged for naming the present host, and any other is refused.
The stories had missed it because their asker was the founder.

**Second fix.** The debt is in the log. The host appends an entry as it sends the crown, and whichever run of the successor applies that owes the record, until it is written or called off.
The successor stands only with the host's whole log, so it has the entry however it comes to host.

A story sweep of 1,530 transfers (two to four members, either kind of asker, crashes 0 to 500 ms in, restarts after 20 ms to 3 s) had 109 wrong answers before, and none after.

**What that left.** A snapshot did not keep the entry. So a run that started from one which was taken between the crown and its record owed nothing. The stored snapshot trails by 128 kB,
so that much chat at least must be committed while the successor cannot stand. In a call of eight who all flood the chat, with the successor's log messages lost for 3 s and a restart within 0.3 s,
13 of 24 stories had the wrong answer. With the storing of snapshots patched out, the same 13 were acknowledged.

**Third fix.** The ledger keeps each member's open crown, and a new host reads its debt there, so it does not matter where its snapshot came from. The list comes last in a snapshot, and only if
it has a crown, so older snapshots open unchanged. Under `members`, 9 of 10 swept restarts had the wrong answer before, and none after. Under `servers` the restarted successor of that story
never hosts, so its refusal was true already. Holding snapshots back while a record is owed was not tried: a request whose asker has gone is never called off, so memory would have no bound.

**Tests.** `RestartedSuccessor` in `tests/stories/transfer_answers_test.cpp`, and `Snapshot.KeepsACrownUntilItsRequestIsSettled`.

**Cost.** One more entry for each requested transfer, of a new kind. It travels beside the crown, so it adds no round trip, but the successor's vote may wait for its write.
