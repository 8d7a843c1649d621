# Moderators who kept sending `reopen` undid each other's openings

**Found by** random calls of real processes, and traced by a test from outside.

**How it showed.** With a log of 8,000 lines, two moderators who tried again after each refusal had no host for a minute. Each was told that another member hosted the call.

**Cause.** A server voted for any reopening at once, though the last winner was still uploading. The next began from nothing.

**Fix.** A server refuses to reopen while an opening is under way and its author was heard in the last 3 s. A guest's opening does not hold up a moderator, and nobody's holds up one whose receipt shows its author banned. The refusal says that another member is reopening the call.

**Test.** `TwoModeratorsWhoKeepTrying.*`.

**Cost.** If a reopener dies, the next is refused for 3 s.
