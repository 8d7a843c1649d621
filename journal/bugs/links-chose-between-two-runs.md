# Links chose between two runs of a member, for good

**Found by** independent testing of identities on real processes, in four ways.

**How it showed.** A woken laptop threw out its owner's present run. A second device that was refused threw out the first. A newcomer
took a replaced run for the member. And a run that was offline when it was replaced was never told.

**Cause.** `Links::accept` assumed that a member's runs never overlap, so that whichever answered last was the newer. It buried the
other for good, with one notice that could be lost. Each member decided alone, by the order in which it met them.

**Fix.** The loser's link is only *displaced*: it keeps its keys, is probed once, and may come back.

- A run takes the link of one that has been silent for 250 ms, so a restart still needs no host.
- If both answer, the one with the log's latest join has the link. A join that is held and not yet applied counts, because a restarted member applies nothing until there is a host.
- A run that has lost once needs 3 s of silence, or the two would take turns on every quiet link.
- The other run's knocks reach the log, and are answered to that very run. All else that it sends is dropped, or answered with the news that it was replaced.

Refusals had to pass between histories. A second device with an empty folder is in none, and would have dropped its own refusal.

**Tests.** `WokenLaptop.*` and `SecondDevice/Moving.*`. The second also checks that a refused device costs the first no election and no move.

**Cost.** A restart within 250 ms of the last datagram is noticed up to that much later by the old run's neighbours. A dead run's keys are kept for five minutes.
