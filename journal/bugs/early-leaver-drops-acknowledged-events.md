# An early leaver who came first to the next meeting dropped acknowledged events

**Found by** independent testing of the log on real processes, and by the search (seed 270108, call 292). The project's own
documents had admitted it as a limit, and the checker counted it as `history.event_kept_apart`.

**How it showed.** Three meet. One leaves early, a line is acknowledged, and the others leave. Next week the early leaver
comes first, waits 10 s, and hosts. The line's index goes to another event, and its holders are made to set their logs aside.
Mutes vanished the same way. It took no fault at all.

**Cause.** The [roll call](../roll-call.md) began a history from the newest log of those present, once timers had run out and
the rendezvous listed nobody else. Neither is proof. Each clause that it had grown (an orderly leave, the same meeting, a
companion's watch) was one more guess about the absent, and each has an entry of its own here.

**Fix.** A call goes on only by election. A candidate counts the council that its own log ends in, so a stale log leads, voter by
voter, to whoever left last. With one or two seats, only the writer of the last entry may count disks; that is one bit in the header.
It begins a history with the *same* council. A host writes before it sends where a log ahead of its disk could not stand. No log
is set aside or skipped. The roll call is left with asking and telling. [events.md](../../docs/events.md#electing-a-host-under-members) has the rules.

Three things had to be worked out in the code:

- Holding entries back whenever a change of seats is unwritten would leave a host with a full disk unable to send anything, and so
  unable to hand over. The leader keeps the exact positions instead: the last entry under a small council, and for each voter the last
  one made while its unseating was open.
- A peer tells others only how far its *disk* reaches. Otherwise a member could follow a history that its host then forgot in a crash, and
  nobody could ever vote in the other's.
- A lineage is now unbounded, so it travels in excerpts of 32, and a follower steps through it.

**What failed.** At first any member of a later history held a resuming host back. Newcomers with empty logs, who had followed a
branch that was then given up, blocked the true folder for ever. Only a later history's *entries* count now.

**Tests.** `WeeklyMeeting` in `tests/stories/resuming_test.cpp`, `tests/log/histories_test.cpp` and `tests/process/test_histories.py`.
The earlier tests in those files demanded the loss, and each now demands the wait and then the whole call. The log's random faults
run without the rendezvous that listed every crashed member. The checker judges all histories as one log, and catches the planted
`first-to-return-goes-on`. `models/resuming.pml` has 2.9 million states, and needs each of its 11 rules.

**Cost.** A meeting waits for whoever left the last one last, or for its voters if lids or a power cut ended it. If that folder is gone, so is
the call. A pair waits for its host's own folder and for room on its disk. An event in a pair takes two writes in turn, where they
used to overlap. In 100 simulated pairs with writes of 1 to 10 ms, an acknowledgement went from 18 to 24 ms (p99 39 to 47). The wire version rose, since older peers still begin histories.
