# Eight changes to media that were taken back

## The problem
[Five changes for video](video-that-waited.md) and [three for phones](talker-first.md) were each measured on one kind of link, and met the whole suite only when they were merged. Three tests then failed.
Two were plainly of the shorter wait for bursts and of putting the talker first, so those two changes went first. With the other six, two stories failed:
`ARelayOfManyLayeredCameras.LosesNoFrameInARescue` lost 6 packets of 880, and a `ThinRoot` story changed its root once too often.

## What we tried
We took out one change at a time. The last column is the audio gap's p99 in ms at the host's death, in 47 calls of `all-phones` on each of seeds 61 and 62.

| variant | the rescue | the thin root | phones |
| --- | --- | --- | --- |
| All six (e170a116) | fails | fails | 1,212; 705 |
| Without the standby's margin (80b1171c) | fails | fails | 1,212; 606 |
| Without receipts every 40 ms on lossy paths | fails | passes | 1,229; 1,278 |
| Without repeated pulses (5dd3f3f2) | fails | fails | |
| Without the backlog for the backup (215c5e24, b6d9baa8) | fails | fails | |
| With none | passes | passes | 877; 688 |

We had guessed that the denser receipts made phones worse, and that the standby's margin would make up for it. These calls support neither guess.

## What we chose
All eight are out (2b98bd35). The rescue was not traced, so it may be the luck of its seed. But phones gained nothing, video's p99 in large meetings had doubled, and two other stories had been loosened to let the changes pass.

What is left as the rescue's cause is the counting of overtaken receipts (857f0901) or the keyframe that does not wait (e87f1b00). Taking out the backlog for the backup mended neither story, and it had
taken 50 ms off the median gap of layered video. It is the one to bring back first, by itself.

## What that gave up
A larger comparison of 9df6e960 with all eight changes finished afterwards, on the fresh seed 55103. Times are p99s in ms.

| | without | with all eight |
| --- | --- | --- |
| `all-phones`, 47 calls: audio at a death; at a transfer | 1,982; 500 | 418; 231 |
| The same, talker seen in calls of 60 | 81% | 91% |
| `meetings`, 200 calls: video; audio at a death | 811; 238 | 524; 252 |
| `host-loss`, 1,000 calls: audio; video | 582; 778 | 573; 778 |
| `host-loss-wired`, 700 calls: audio; calm video | 184; 324 | 182; 324 |
| `bursts`, 80 calls: changes of root a call-hour | 6.9 | 9.9 |

So phones do gain, and probably from the two changes that went first. Putting the talker first failed only its own new test, perhaps by a fault of the fixture, and deserves another try.
The shorter wait for bursts seems to cost changes of root, as its failing story said.

Two have since come back by themselves: [overtaken receipts](bugs/receipts-hold-video-back.md), and [the shorter queue for routine control](bugs/new-root-among-phones-cuts-off-children.md).
