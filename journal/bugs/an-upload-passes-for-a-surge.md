# An upload that starts passed for a surge, and for a full downlink

**Found by** a script on real processes and shaped links. Four members have cameras of 150 kbit/s on uplinks of 8 Mbit/s, and every home starts a TCP upload.

**How it showed.** In two of 23 runs, only 75% and 82% of the frames arrived. The others had 96% or more. Our first guess was the root's estimate of its uplink, but that was right in both runs.

**Cause.** A log of every member's controller showed two mistakes.

- TCP's slow start fills the queue at once and then backs off. That looks just like a surge that a trial has drained, so a leaf that sent 334 kbit/s cut its rate from 6,889 to under 270. No train goes while a queue stands, and a member whose camera has stopped sends too little for another trial. So that camera, a quarter of the frames, stayed off. Surges are new in this release.
- With a queue on every uplink, a member sees one from every sender, and takes it for its own downlink's. It stated 558 kbit/s before it had recognised the crowd. No sounding is sent in a crowd, so the limit rose only by 30% every few seconds.

**Fix** (fd3ab37f). A first short surge convicts only if plainly more was sent than delivered. A cut is taken back if a short queue outlasts all the room that the member has left since. A downlink's limit is taken back if a crowd is recognised within 5 s.

The simulator's uploads leave slow start when a queue forms, so it had shown none of this. Behind a bucket of 400 kB they overshoot as real ones do.

| change | real runs, the worst of 24 | simulated tiles seen, in two sets of calls |
| --- | --- | --- |
| None | 75% (of 23) | 0.968, 0.904 |
| The downlink's limit is taken back | | 0.968, 0.904 |
| And the uplink's cut | 88%, and six more under 96% | 0.981, 0.935 |
| And a first surge is doubted | 89%, and two more under 96% | |

The downlink's part shortened the time under a false limit by three fifths in the first set, without changing its tiles. What is still lost in a real run goes in the first two seconds, during the trial.

**Tests.** `LightLoad.*`, `DownlinkGauge.TakesBackALimitOnceItsQueueProvesToBeTheWholeCalls`, and `Homes.SmallCamerasGoOnWhenEveryHomeStartsAnUploadAbruptly`. On five seeds, the calls of the last had 0.87 to 0.95 of their tiles before, and have 0.95 to 0.97 now.

**Cost.** A light sender whose link really has faded, behind a buffer of under 250 ms, needs a second trial. In 160 calls whose uplinks were all capped at once, 6 had an overbooked parent before and 3 after.

**Left.** `AnUploadStopsNoPictureThatNeedsUnderHalfOfTheLink` still fails.
