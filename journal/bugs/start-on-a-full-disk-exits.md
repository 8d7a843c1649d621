# `start` with the default folder could not return on a full disk

**Found by** independent testing of the fix for restarts on a full disk.

**How it showed.** A founder crashes, her disk is full, and `start` is rerun. It exited with "cannot write last-start-ada", where `join` got in.

**Cause.** Each `start` wrote its note of the last call anew, though it said the same.

**Fix.** A note that is right is left alone.

**Test.** `test_needs_no_room_for_a_note_that_it_has_already`, which failed before.

**Cost.** One small read.
