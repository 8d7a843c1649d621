# A shut lid joins two meetings

**Found** by independent testing, on real processes.

**How it showed.** The last person shut her lid without leaving, and opened it at the next meeting. A stranger who then joined was sent the earlier meeting's chat.

**Cause.** Only a run that had not yet joined went by the 30 s for which the keeper had heard no host. That exception was meant for members who meet on through an outage of the servers, but it also covered
a member who was elected on waking or on coming back online. A lone host holds no election at all, and its first heartbeat revived the meeting.

**Fix.** `Solitude` notices that a run has had neither an able host nor another member for 30 s. A host then appends the mark of a new meeting before it next speaks to the keeper, which stores it only if
nobody else has been elected meanwhile. Anyone else marks its first entry, if the servers that elect it have heard no host for 30 s. That figure comes from the votes, since a sleeper's view of a third server may be a week old.

Two stray heartbeats could also revive a meeting at a server, and no longer do. One came from a woken host that had just been outbid, so that its mark was refused; the story of two who wake together found that in the first fix. The
other lay in the socket of a server that was frozen while everybody left.

**Not taken.** A woken host could step down and stand again, but a lone host would then no longer reopen its call unasked at a server that comes back without its disk. To go by the keeper's silence alone would split a
live meeting at the first election after an outage.

**Voters.** The first fix left out voters who all sleep and wake together, since they go on without the keeper. Their host now appends the same mark, which a majority stores only if nobody was elected meanwhile.
If they elect another first, each vote says whether its voter has been meeting, and the winner marks its first entry if none has. Six cases of `MeetingOfVoters` failed before.

**What is left.** A line that is still unsent when the lid shuts may be sent in the next meeting. A host that is alone through 30 s of outage begins a meeting needlessly, which hides the earlier chat only from newcomers.

**Tests.** `tests/stories/meeting_ends_test.cpp`, in which 16 cases failed before, and `NorDoesAHeartbeatThatWaitedForAFrozenServer`.

**Cost.** One entry for each absence. Nothing on the wire has changed.
