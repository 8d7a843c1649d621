# A transfer is refused, though its successor hosted

**Found** once by independent testing on real processes, where the successor hosted for 46 ms. A sweep of stories then showed it in 49 of about 970 transfers that were disturbed at random, mostly on slow disks.

**Cause.** The successor owed [the record](transfer-to-a-successor-that-never-hosts.md) only while it was the root. If it left, asked to sleep or stalled after it had been told to stand, the root moved on,
but its election did not stop. It hosted without a record, and the asker was told that the transfer had been overtaken. The old host could also refuse while its own order to stand was still on its way.

**Fix.** Only the log ends the debt. A host that would refuse a request which may have led to a crown waits until its order has lapsed, and commits an entry that calls the request off. A successor that wins
before that writes the record. One that stands later has too old a log: it stands only with the log that the order names, and [gives up if that changes](beaten-candidate-wins-the-same-term.md).
That replaces the rule by which such a candidate stopped its ballots after a while.

**Test.** `BriefSuccessor`, of which three of six cases failed without the fix. Of 700 transfers of the sweep one is still refused with its target hosting: the host had asked to sleep meanwhile, and had to hand over to somebody.

**Cost.** Such a refusal takes one more entry and its commit, and up to 3 s more if the successor took the root and has not been heard since.
