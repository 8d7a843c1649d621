# A line that was never acknowledged passes for a fork

**Found by** a test from outside, of upgrades from 0.4.0.

**How it showed.** A host typed a line while cut off, and the others went on. After the upgrade she was told of a fork, and offered a `reopen` that erased their meetings.

**Cause.** Under `members` a folder does not say how much of it was acknowledged. So any entry that a later history lacked counted as lost.

**Fix.** It does not count if the same voters went on to elect a host without it, which the keeper's log shows.

**Cost.** None.

**Tests.** `ALineThatALaterHostReplaced.IsNoForkAfterAReopening`.
