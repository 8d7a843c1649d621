# A reopening took nothing from a folder of 0.5.0 that had missed an earlier one

**Found by** a review of gathering.

**How it showed.** Only a guest who was present held the call's first meetings, and the server was left with a gap there.

**Cause.** Tags show how far one log is part of another, but 0.5.0 wrote none, and a log keeps only its last 128. Without one, a folder counted only if it named the newest history.

**Fix.** Such a folder is asked last, and its entries are held apart. They count up to the last that a snapshot of the newest log bears out: by its term, its history, a member's last join, or the count of the holder's own requests. Taking them all would splice in the branch that the earlier reopening gave up.

**Test.** `test_a_reopening_takes_in_a_folder_that_missed_one_under_0_5_0` and `AnUntaggedFolder.*`.

**Cost.** That folder is fetched to its end. If its holder vanished without a goodbye, nothing may bear out the entries after its own last request, and they are left out.
