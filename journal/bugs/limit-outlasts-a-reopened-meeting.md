# A limit outlasts a meeting that everyone left before its reopening (open)

**Found by** a test from outside, of recorded calls.

**How it showed.** A lone server lost its disk, all three members left during the outage, and two came back and reopened. A new meeting began, in which guests still could not chat or share.

**Cause,** by reading. `ControlLog::on_left_over` leaves `stayed` set although the meeting was not split, and the ledger then brings the limits back.

**Test.** `KnownIssue.ALimitEndsWithAMeetingThatAllLeftBeforeItsReopening`, an expected failure. No fix has been tried.

**Seen once in the same check,** and not traced: after a restore, one author's `saved` came after its `applied`; a second start with an empty folder began past its last join, with no `forgotten`; and a second `reopen` that overlapped the first began another history.
