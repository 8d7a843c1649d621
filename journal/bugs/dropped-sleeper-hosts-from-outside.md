# A dropped sleeper hosted from outside the call

**Found by** independent testing of sleeps on real processes.

**How it showed.** A laptop slept for 35 s and was dropped. It woke while the call had no host, and won the election. It said `connected`,
was no member, and none of its requests was ever answered.

**Cause.** A leader knocked at its own door only if this run had never joined. Followers knock when the host falls silent, which a leader never notices.

**Fix.** A leader knocks whenever the ledger lacks its run, and begins to host only once the ledger has it. The door takes the join to be replaced
from the ledger when the run is the same, since a sleeper may have missed its own last join.

**Test.** `Leader.ThatWasDroppedInItsSleepJoinsAgain`.

**Cost.** One more commit before such a leader hosts.
