# Newcomers named the host by its former name

**Found by** an independent check of a record of real calls, which demands one host in a term.

**How it showed.** A guest returns under a new name, and later hosts. Each newcomer printed `host` with the former name, which was another member's by then, and never corrected it.

**Cause.** A newcomer reported the host as soon as it had been admitted, and took the name from a ledger that was still going through the log.

**Fix.** It reports the host once its ledger has the join of the host's present run, or its own.

**What failed.** Waiting for its own join alone. `LongLog.DoesNotFloodANarrowDownlink` then had a member that named no host for over 6 s, as it fetched 750 kB.

An independent test then showed the same in a member that had slept through the rename. So having applied its own join counts only where the member has no link to a newer run of the host (`Sleeper.NamesTheHostByTheNameThatItTookMeanwhile`).

That mended a sleeper only once it had a link to the host's new run. Until then its link and its ledger agreed on the earlier run, and on real processes it still gave the former name in 5 runs of 6.
The one run that was taken to confirm the fix had passed by luck.

**Last fix.** Word of a host names its run, and the links are no longer asked. A member reports the host once its ledger has that run's join. It costs up to five bytes in each `News`.
Waiting for an entry of the host's term would have brought back the member that names no host while it fetches. `Sleeper.NamesARenamedHostRightlyBeforeItHasALinkToIt` failed before.

**Test.** `Newcomer.NamesTheHostByItsPresentName`, which failed before. Its first version passed without the fix, with 80 kB of chat after the guest's leave in place of 12 kB before it.

**Cost.** Where the host has restarted, a member's first `host` comes after the events before that.
