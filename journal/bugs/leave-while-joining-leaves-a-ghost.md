# A newcomer that left while it was joining stayed on the roster

**Found by** independent testing of the log, following a record in which a `join` had no `leave`.

**How it showed.** On paths of 130 ms or more each way, Ctrl-C about 0.6 s after `join` ended the program at once, as `left`. Everyone then printed its `join`, and no `leave` for 30 s.
It counted as dropped, so its name stayed taken.

**Cause.** A newcomer that had met nobody took it that it had not knocked. But after 500 ms a knock goes out with the first greeting, a round trip before the two have met.

**Fix.** The joiner remembers that it has knocked so, and such a newcomer leaves as one does that has met someone.

**What that broke.** The newcomer went on knocking for its 2.5 s. An independent test showed that a host which came back just then admitted it, too late for the leave: 1 to 3 calls in 16.
So a newcomer that leaves now knocks no more (`ANewcomerWhoseKnocksWereLostKnocksNoMore`, which failed before).

**What that left.** A former member that has a log still knocks as it leaves, since its seat may be needed, and could be admitted too late for its leave. With round trips of over 300 ms, it showed when the others
came back in reach 1.9 to 2.2 s into the leave, or 1.6 to 2.2 s if it had written a line.

**Second fix.** It already said farewell to everyone as it ended, but a farewell was dropped unless its run was on the roster, and was of no use unless all earlier requests had been taken.
Now it is kept for 30 s in case the join follows, and the host gives it whichever number is next. A leaver knocks only where it has a link for the farewell to follow on.
`AFormerMemberThatLeavesAsItReturns` failed at 11 of its 20 timings. Not admitting leavers at all would have lost the line of a script that joins, writes and leaves.

**Test.** `LeavingAsItArrives` leaves at 14 moments on four lines. It failed on the two slowest.

**Wrong guess.** The first version of that test lengthened the path between members, and passed without the fix: the rendezvous stayed near, so the greeting went out before 500 ms. It takes a slow line at the newcomer.

**Cost.** A newcomer that greets a listed member who is dead, and leaves, now takes 2.5 s to end.
