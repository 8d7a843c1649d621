# A new root among sixty phones cut off its children

**Found by** the simulator, in `all-phones`, where a planned transfer's gap had a p99 of up to 500 ms.

**How it showed.** The transfer itself was smooth. Two or three seconds later, in about one call of 60 in eight, whole subtrees had no timely audio for 400 to 1,100 ms.

**Cause.** A new root sends its orders to 59 cameras, its lineups, its maps and the transfer's event, which came to 1,200 of its 3,000 kbit/s. Two faults made a collapse of that.

- Routine control could keep 50 ms of queue at the pacer, and 36 ms count as a standing queue. So the root's own queue outlasted its trial and passed for someone else's, and it kept only 60% of its link.
- The number of children above which some are cut off was counted with whole seats first, and audio in what was left. It fell to three, though the audio of five fitted. The orphans found only seats that were too deep.

**Fix.** Beyond its assured sixth, routine control keeps no longer a queue than video. Where pictures can be thinned, a child is cut off only if its audio does not fit. It is still asked to move.

Each row is the same 32 calls of 60 on seed 902, cut to 12 s, with 1,906 samples. Gaps are in ms.

| change | samples of 300 or more | p99 | longest | talker seen | kept |
| --- | --- | --- | --- | --- | --- |
| None | 12 | 266 | 1,090 | 0.84 | |
| A: cut off only where audio does not fit | 8 | 256 | 531 | 0.83 | yes |
| B: a shorter queue for routine control | 27 | 328 | 1,495 | 0.91 | only with A |
| C: repeats of an event go as bulk | 38 | 377 | 1,610 | 0.87 | no |
| A, B and C | 7 | 236 | 349 | 0.92 | |
| A and B, with [overtaken receipts](receipts-hold-video-back.md) | not counted; the p99.9 was 315 | 244 | 918 | 0.89 | yes |

A few collapses decide each row, so the differences among those without A are mostly chance. We had expected B, which was [among the changes taken back](../talker-first.md), to be the cure. It is what brings the talker's picture back, and A is what keeps the audio.

We then played `all-phones` with `--untold --scale 0.5`, which is 156 calls, on three fresh seeds. Each cell has 64107c20 and then e3218ebb, so it includes the other fixes between them.

| seed | transfer, p99 | transfer, longest | host's death, p99 | talker seen in calls of 60 |
| --- | --- | --- | --- | --- |
| 61843 | 606, 266 | 1,966, 422 | 1,065, 1,008 | 0.83, 0.88 |
| 15290 | 279, 256 | 1,190, 562 | 1,016, 1,327 | 0.83, 0.86 |
| 77356 | 258, 242 | 1,002, 309 | 967, 950 | 0.87, 0.89 |

So two of these seeds met the p99 before too, and single members still pass 300 ms. The host's death did not get better. On one seed it was worse, with one member who said `disconnected`.

**Tests.** `ARootThatLosesItsRoomForTiles.CutsOffNoChildWhoseAudioFits` and `Pacer.RoutineControlKeepsNoQueueThatATrialWouldCount`.

**Cost.** A child of an overfull parent keeps its audio and may lack pictures for longer. On a full uplink more maps and reports are dropped, and wait for their repeat.
