# The webhook's sequence went back after a restore

**Found by** a test from outside.

**How it showed.** After a restore and a forced reopening, a new meeting sorted before the end of an earlier one, so a backend took it for ended.

**Cause.** `sequence` was the entry's position, and a reopening uses the lost positions again.

**Fix.** A reopened call counts on from the second at which its history began. The term would not do, since two restores from one backup draw theirs at random.

**Tests.** `test_events_after_a_restore_sort_after_those_that_it_lost`.

**Cost.** A reopened call's numbers need up to 53 bits. The fix begins when the servers are finalised.
