# A refusal hides above unsaved lines

**Found** by a test from outside, in real browsers.

**How it showed.** On a phone, "That is too long" jumped out of view while lines were waiting.

**Cause.** The page put it back in its place once none of the user's lines was unsent, though they were still there as unsaved ones.

**Fix.** It stays last until the user writes more, or nothing waits at all.

**Tests.** `test_a_refusal_stays_in_view_and_orders_are_marked_while_lines_wait`.

**Cost.** None.
