# A kick of the host is never answered, and two kicks block each other

**Found** by independent testing of moderation. A moderator on a phone kicked the guest who hosted, and neither that nor its
later chat was ever answered. Two moderators who kicked a relay each waited 9 s.

**Cause.** A kicked host hands over first, but only a *leaving* host could hand over to a member that takes no children or rests.
And the second that a relay gets to give its children away was timed for one target, so each of two kicks restarted the other's.

**Fix.** A kick puts its target in the [state of departure](departing-member-takes-the-crown.md) that leaving does. Any host that
cannot go on, also for a full disk, may be succeeded by a member without children. Each target has its own wait.

**Tests.** `KickedHost` and `TwoKicks` in `tests/stories/departure_test.cpp`.

**Cost.** None.
