# The webhook can report a join that never happens

**Found by** the design of the webhook. It is not fixed.

**How it shows.** One server of three stores a join as its host fails. The winner of the election lacks that join, and writes nothing for 10 to 20 s. The server then reports the join, and the call goes on without it.

**Cause.** All calls share one queue, so a server cannot wait for one call's election for long.

**What was considered.** The server could pass over the row, note it in the call's head, and report it once a later host has built on it. But a restarted server does not know which of its rows a quorum holds. It would then withhold real events until the call is next used, which may be never. A fix needs the partners to be asked about that row, which is a new message.

**Test.** `Webhook.AJoinThatAVerySlowSuccessorDropsIsStillReported` is an expected failure.
