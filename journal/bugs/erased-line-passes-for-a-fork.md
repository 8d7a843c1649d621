# After the upgrade, a deleted or expired line passes for a fork

**Found by** a test from outside, of upgrades from 0.4.0.

**How it showed.** A member's old folder held a line that was later deleted. When she came first to a meeting, she was told of a fork. As a moderator she was offered `reopen`, which erased every meeting since.

**Cause.** `would_lose_events` compared whole entries, and the keeper's had lost their text.

**Fix.** It compares them as the rest of the log does, without the text that either lacks.

**Cost.** None.

**Test.** `test_a_line_that_was_deleted_since_is_no_fork`.
