# A join that a restore lost never reached the webhook

**Found by** a test from outside.

**How it showed.** The server died before it had posted a join, and was restored. The call reopened with that join, and the backend heard only the member's leave.

**Cause.** An opening told the servers who came and went only for the entries that its host had yet to apply.

**Fix.** The host replays its log from where the servers' log ends. If none of the servers' log is kept, it replays from the last snapshot that it has before the present meeting.

**Cost.** Events since the backup are posted again, under their earlier ids. The host applies those entries once more as it reopens.

**Test.** `test_a_join_that_a_restore_loses_is_reported_after_the_reopening`.
