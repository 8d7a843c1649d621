# A line that was shown on a full disk gave way to another

**Found by** the project's own manual, as a stated limit. Independent testing then showed it on real processes.

**How it showed.** One of three showed a line while its disk was full. All three crashed, and that member came back with a newcomer.
It began a history from its own folder, and showed another event at the line's index.

**Cause.** It looked like the full disk: applying does not wait for one. But the line was committed, and two other disks had it. What lost
it was that the call could go on from a folder that was not known to be the newest.

**Fix.** None in the store. Now that a call goes on [only by election](../../docs/events.md#electing-a-host-under-members), whoever leads next has every committed entry, so
a member is sure to get again what it has applied. The one exception was a folder with no log at all, which
[now applies nothing](full-disk-serves-uncommitted-entries.md).

**What was rejected.** Applying only what the member's own disk holds. One with a full disk would miss kicks, new invites and its own answers until
there was room, and a host with one could not see its handover commit. Under the old way of resuming it would not even have saved the line, which the
absent two had acknowledged.

**Test.** `FailedWrites.WhatWasAppliedAndNeverWrittenComesAgainAtItsIndex`, which fails with the roll call that the election replaced.

**Cost.** That of the election: the member waits for the other two.
