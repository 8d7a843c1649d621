# A member is not told of a fork after a lone server's disk is put back

**Found by** independent testing of `--council servers` on real processes. It showed in all 7 runs before the change below, and not when the disk was left alone.

**How it showed.** Ada and Bo meet and leave, and the server's folder is backed up. Ada comes alone, writes a line and leaves. The backup is put back
without `--restore`. Bo or a newcomer comes first and writes five lines, and then Ada returns.

Using Ada's indexes again is a known limit, since nobody showed a receipt in time. But she should then stop and say that the call has forked.
Instead she prints her own events at those indexes, under the same history. For the 45 s that we watched she stayed `joining`, or said that her chat got no answer,
though Bo had applied it. Her receipt does expose the disk, and the host then reopens the call unasked, on its own branch.

**Cause.** The old disk grants the same term a second time, because `KeeperElection::stand` asks for the next one. Members compare logs by term and
position alone (`Follower::take_or_keep`), so the two branches seem to match. Only the keeper's items are chained by hashes.

**What is mended.** A candidate now skips a random number of terms if the keeper has heard no host for 30 s. A server that has
[just started](restarted-keeper-joins-two-meetings.md) says so too. In one run since, Ada was told of the fork when Bo had come first.
When a newcomer had, whose log begins at a snapshot, she was not: she said that nobody has the events that she missed, and waited.

**The rest.** She did read the keeper's log then, and saw the conflict, but ignored it because a server that lags may hold entries that were never committed.
A conflict is now proof if the reading ends in the newest term, and a quorum has stored the log past all that she has applied. Two branches could still draw
the same term, until [tags](fork-within-one-term.md) replaced the random skip. If someone on the roster is missing, the host cannot reopen, and both are told that the server has lost events instead.

**Test.** `AnOldDiskThatNobodyExposes.IsToldAsAForkToWhoeverKnewMore`.
