# A meeting ended early at servers that had only copied its entries

**Found by** the simulator: `lanternhall search --seed 730102 --call 5372`.

**How it showed.** All members crashed, and came back after 19 s. Their meeting was over, and its mutes with it.

**Cause.** A candidate believed a server's count of the time without a host only if that server also named the last host. One that has copied a reign's entries from a partner does not. Where none did, the count was taken for a day.

**Fix.** Every server that has the newest reign counts. [Each count is an upper bound](../how-long-without-a-host.md), so the least is right.

**Test.** `MeetingGoesOn.ThroughACrashOfAllThoughNoServerKnowsWhoHostedLast`.

**Cost.** None that is known.
