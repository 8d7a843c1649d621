# A restarted successor hosted, and the transfer was refused (open in part)

**Found by** independent testing of [the fix for a refused transfer](refused-transfer-whose-successor-hosts.md). It is older than that fix.

**How it showed.** The successor crashes just after its crown, and is restarted within half a second. It hosts the next term, and the request is `refused`. It showed in about 20 of 120 such transfers.

**Cause.** The order to stand named a member, so it reached the new run. What that run stood for had died with the old one, so it wrote no record.

**Fix.** The order names a run.

**What failed.** Sweeps of the crash's moment never gave the wrong answer in stories. The test therefore loses the order, and sees that the new run stands only once, when it has been asked itself.
On real processes the sweep failed 3 times in 3 before the fix, and passed 3 in 3 after.

**What is left.** In a pair, a successor that has won and crashed before its record resumes as the last writer, and so hosts while the request is refused. It would have to store what it owes with its vote. That was not tried.

Independent testing also found a window in calls of three and four: a crash 145 to 210 ms into a transfer on paths of 30 ms, and a restart within 0.2 s (31 of 60 swept moments, as before this fix).
We guessed that the order still reached the new run, and had a run without a seat ignore it. That changed nothing, and was undone. The new run joins, becomes the root, and the host's role follows it. Why it owes no record then is not traced,
and no story shows it.

**Tests.** `RestartedSuccessor.DoesNotStandOnTheOrderThatItsLastRunWasGiven`, and the expected failure `KnownIssue.ATransferIsNotRefusedIfItsSuccessorResumesThePair`.

**Cost.** None.
