# A returning member skipped events

**Found by** independent testing of the log. The documents had admitted the first way.

**How it showed.** A member came back with its folder and went on from a later index, although members who held the rest were present. One that had missed over 40
histories did the same, or was stopped as forked.

**Cause.** A latecomer who never had the log's beginning could host the next meeting. When it could not serve the returner for 3 s,
the returner set its log aside and started from a snapshot. And a lineage kept only the 40 histories that fit in a datagram, so an older log fitted none.

**Fix.** Skipping is gone, and a member asks until someone has the events. Every history stays in the header. A question names the asker's
history, the answer is an excerpt from there on, and the asker follows step by step. So it ends up with the whole lineage, and can answer the next returner itself.

**Tests.** `Histories.AnEarlyLeaverWaitsForEventsThatTheLastLeaverNeverHad` and
`Histories.AFolderThatMissedMoreThanADatagramHoldsGetsEveryEventAndCanPassThemOn`.

**Cost.** About 12 bytes of header for each history, and a round trip for each 28 that a member has missed. What release 0.3 has already
forgotten stays so: a folder from before those 40 stops, and says why.
