# The smaller part of a split said `connected` for 7 s

**Found by** a check from outside, of groups that nobody hears.

**How it showed.** The host and a few members still heard the rest and reached the servers, but were not heard. They said `disconnected` up to 7.8 s after the cut.

**Cause.** Two troubles followed each other, and each had its own 5 s. The host learned that it was outnumbered, and dated that from the cut. After 3 s the larger part elected a host, and the news of it
wiped that date. What remained was "the host is in another tree", dated from when the group last had a host of its own.

**Fix.** When an outnumbered host is replaced, all that it said since the split is void (`KnownHost::on_begun`). `Status` asks one question of every need, `is_overdue`, about the time at which the peer last had it.

**Test.** `HostsGroup.ThatNobodyElseHearsSaysSoWithinSixSeconds`, for groups of one to four. All four one-way cases failed before. A first fix in `Status` alone mended only groups of one and two.

**Cost.** None measured.
