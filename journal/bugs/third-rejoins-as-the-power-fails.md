# An intact folder passes for an old one if the power fails as its member rejoins

It cost availability. No event was lost or wrong.

**Found** by `RandomFaults.BreakNoPromiseAndEndInOneHistory` on fresh seeds, and then shown in a story.

**How it showed.** A guest in a call of three restarts with an intact folder, and the power fails for all while it rejoins. The other guest's folder is then lost, which a call must
survive. The call waits for either guest, "whose present state folder is empty or old", and goes on only if the lost folder comes back.

**Cause.** The host takes the restarted run's seat away, names its member as the third of a council of two, and logs its rejoin. For a third, `Replica::counted_run` gives the last run
to join. But a rejoin, [unlike a seat](seated-before-its-folder-names-it.md), does not wait until the folder names the run. So that folder passes for an old one, and only one such counts.

The power was cut at each 10 ms of the first 3 s after the restart, with round trips of 40 ms. The call waited after 3 cuts of 301: exactly those at which the host's log named the third,
and the third's folder did not yet name its run. With no folder lost it went on after all 301. The window lasts until the third has heard the host and written, so a lossy path or a slow disk widens it.

**Fix.** The rejoin of a voter of three waits until the council neither seats its earlier run nor names it as the third. The host names a third again only for a recruit whose folder names its run.
No rule of elections changes. A run that knocks only through others is unknown to the seating, so its knock has the earlier run's seat taken, or it would wait 30 s.

**Cost.** Such a rejoin comes about one commit and one knock later. On real processes, one run each at 100 ms one way, it took 1.5 s for 1.2, and with syncs of 500 ms 5.4 s for 3.7, which is long enough to say `disconnected`.

**Not taken.**

| way | against it |
| --- | --- |
| Do not ask whether a third's folder names a run | The change to two seats may be uncommitted, and the two guests may have gone on among three. [Two second devices](two-second-devices.md) could then elect a host that lacks events |
| Log a rejoin only once the folder names the run | A member whose disk is full could not return |
| Count on the run that last had the seat, where the third had one | Neither the council's entry nor a snapshot keeps that run, so both formats would change, and the rule needs checking in `models/resuming.pml` |

**Test.** `Rejoin` in `tests/log/rejoins_test.cpp`.

**A wait that looks alike, and is right.** Three of the seven seeds that were traced end otherwise. The host of two resumed and began a history, another member followed it, and the host's whole
machine was then put back to before that history. The host may have gone on alone in it, so the pair waits for its folder, and goes on once that is back. The test allows for this wait,
but looks for the later history only in the first of the longest logs, and so fails where only another member has followed it.
