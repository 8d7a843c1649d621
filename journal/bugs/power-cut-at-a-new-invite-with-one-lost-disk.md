# Three voters did not meet after a power cut at a new invite

**Found by** a checker of clients' records, under random faults on real processes.

**How it showed.** The power failed just after a `replace_invite` was acknowledged. The only log with that entry was in a folder whose profile had the old invite, and a voter
who had lost its folder came back with the new one. All three ran, and elected nobody.

**Cause.** The member with the entry looked under the new secret, but made no offer there to anyone without a log, since that secret might as well have been a replaced one.

**Fix.** It also writes to whoever its log says is owed the invite, as it does under replaced secrets.

**Test.** `ReplacedInvite.DoesNotHideAVoterWithAnEmptyFolderFromTheOnlyLogThatHoldsIt`.

**Cost.** None.
