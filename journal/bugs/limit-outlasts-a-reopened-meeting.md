# A limit outlasted a meeting that everyone left before its reopening

**Found by** a test from outside, of recorded calls.

**How it showed.** A lone server lost its disk, all three members left during the outage, and two came back and reopened. A new meeting began, in which guests still could not chat or share.

**Cause.** One of them came back while the last was still leaving, and was vouched for. The reopening then stored all three leaves, which ended the meeting. His new run said that it had stayed, so the ledger brought the limits back.

**Fix.** A meeting's orders are kept for nobody whose leave is in the log.

**Test.** `ALimit.EndsWithAMeetingThatAllLeftBeforeItsReopening`.

**Cost.** None.
