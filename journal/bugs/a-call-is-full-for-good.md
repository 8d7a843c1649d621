# A call could be full for good

**Found by** a test from outside, of servers' limits.

**How it showed.** In four ways. Nine members' waiting lines used up the reserve, and the moderator could not get in. Short lines left remains that no deletion freed. Each meeting of a call with a thousand past visitors added a snapshot of 100 kB. And a restart just after an expiry counted the text again.

**Cause.** Only new lines were refused. The limit counted bytes that nothing could free, and a head was saved up to a minute after its rows were erased. A fifth way showed in writing the tests: a guest who hosted a log with no room kept the office, and so no moderator's join was ever stored.

**Fix.** 

- Lines that wait unnumbered are refused once the call is full, but for those that others were shown as unsaved.
- The limit counts what was written since the last deletion, less expired lines and old snapshots. A head is saved with its erasing.
- A server keeps an opening's snapshot and the last two. Each part of the others shrinks to its link's hash, so the chain still fits together. Having hosts skip snapshots was rejected, since a newcomer would then read earlier meetings' joins.
- A moderator may always host, and a host with no room gives way when one connects.

**What is left.** A moderator who must displace such a guest waits longer than the usual 6 s for a host.

**Tests.** `FullCall.*`, `Room.AModeratorMakesRoom*`, `Room.AGuestWithNoRoom*`, and `Withholding.EachDeletionMakesRoom*`, `ExpiryMakesRoom*` and `MeetingsAloneFillNoRecord`.

**Cost.** 64 MB no longer bounds a call's whole size on disk. Joins, orders and some 150 bytes of each erased line stay, since they are the record and its chain.

**A wrong guess.** The check that fills a call six times with short lines takes 28 minutes, and took 7 on 0.5.0. We suspected the second sync of each commit. But the host lets a log grow by 128 kB a second in both releases, which is 1,650 such lines now and was 1,800. Each fill needs 450,000. Release 0.5.0 was done sooner because its deletions freed almost nothing, and it failed at the third.
