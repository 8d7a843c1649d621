# A run that restarted in an outage belongs to no meeting

**Found by** a test from outside, of re-entry.

**How it showed.** If everyone had reloaded, the servers' return ended the meeting and lifted its mutes. One who reloaded and then slept woke into the next meeting with a live microphone, and its old `end` ended that.

**Cause.** Both "has gone on meeting" and "is left over" asked for a join in the ledger, which such a run lacks.

**Fix.** Both count a run that was vouched for. Its knock names the last end of a meeting that it knows, and the ledger refuses the join if there has been another.

**Cost.** None.

**Tests.** `ReloadInAnOutage.*`.
