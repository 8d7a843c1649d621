# Where the time goes when a host dies

The main job is a host's death in `scenarios/real-calls.toml`, where every member is a tab and 60% are phones. All figures are simulated, with TURN in five regions. The full size of 40,000 calls would take 23 CPU-hours and add only samples, since calls share nothing, so these are 200 calls of seed 7301.

    make bench-phases ARGS="scenarios/real-calls.toml --turn-regions 5 --seed 7301 --scale 0.1"

`bench/phases` notes when each listener is through each phase. It also charges every 10 ms of the listener's longest gap to the state of its way from the talker. The floor is the ideal tree of `make bench-roofline`, which knows every link and has no TURN and no processor.

## At the start (84da54cd)

Times are in ms from the death. The root's last packets are still on their way then, so a gap is shorter than the time to the first new sound.

| phase | listeners | half | 90% | 99% | all | floor, half / 99% |
| --- | --- | --- | --- | --- | --- | --- |
| A child of the root has noticed, and claims | 644 | 119 | 169 | 240 | 325 | |
| There is a new root | 2,784 | 167 | 253 | 320 | 334 | |
| That child has a new parent | 644 | 220 | 350 | 446 | 673 | |
| First sound that was spoken after the death | 2,808 | 263 | 408 | 642 | 1,920 | |
| First such picture | 2,808 | 449 | 717 | 1,467 | 3,261 | |
| The new host is known | 2,808 | 556 | 767 | 1,023 | 1,180 | |
| Events flow again | 2,808 | 561 | 770 | 1,030 | 1,189 | 299 / 575 |
| **The longest gap in sound** | 2,808 | 171 | 291 | 680 | 1,749 | 123 / 241 |
| **The longest gap in the talker's picture** | 2,808 | 403 | 916 | 2,158 | 7,752 | 199 / 426 |

| what a listener waited for, % of its gap | the first 90% | the next 8% | the last 2% |
| --- | --- | --- | --- |
| Sound: the backup has not taken over | 35 | 42 | 6 |
| Its claim is on the way | 19 | 27 | 12 |
| The first packet is on the way down | 32 | 20 | 9 |
| Its standby could not feed it | | 4 | 8 |
| Sound comes, but its path is too long for 400 ms | | | 32 |
| Sound is lost or late in a queue | 8 | 3 | 26 |
| Picture: the root has none | 27 | 11 | 14 |
| The root has it, and the listener gets none | 42 | 51 | 44 |
| It comes too late | 4 | 26 | 38 |
| The tree is being mended | 21 | 7 | |

Members mostly wait for each other. Nobody waits for a disk, and queues in links and processors together are under a tenth of the usual gap.

**Why the last were last.** All eight worst calls for sound are of phones on mobile networks, where a hop takes 70 to 110 ms. Their trees are three levels deep, which just fits. The dead root's children then hang their subtrees from whoever has room for video, so that members end four to six levels down, and hear everything late until they have climbed back.

Seven of the eight worst calls for pictures have 10% loss, and their longest gaps begin seconds before or after the death. So that tail is the repair of video under loss, and not the death.

## At the end

These are the same 200 calls, after [putting sound first](sound-first-at-a-change.md), [measuring a page's processor](a-pages-processor.md) and the other changes up to 0a94fb55.

| phase | listeners | half | 90% | 99% | all | floor, half / 99% |
| --- | --- | --- | --- | --- | --- | --- |
| A child of the root has noticed, and claims | 614 | 118 | 169 | 248 | 522 | |
| There is a new root | 2,768 | 164 | 224 | 522 | 4,807 | |
| That child has a new parent | 614 | 205 | 312 | 403 | 522 | |
| First sound that was spoken after the death | 2,808 | 259 | 379 | 507 | 667 | |
| First such picture | 2,808 | 434 | 671 | 1,387 | 2,545 | |
| The new host is known | 2,808 | 555 | 752 | 1,414 | 1,771 | |
| Events flow again | 2,808 | 561 | 759 | 1,423 | 1,776 | 299 / 575 |
| **The longest gap in sound** | 2,808 | 165 | 250 | 339 | 1,087 | 123 / 241 |
| **The longest gap in the talker's picture** | 2,808 | 375 | 639 | 1,351 | 2,515 | 199 / 426 |

| what a listener waited for, % of its gap | the first 90% | the next 8% | the last 2% |
| --- | --- | --- | --- |
| Sound: the backup has not taken over | 32 | 32 | 40 |
| Its claim is on the way | 18 | 32 | 17 |
| The first packet is on the way down | 36 | 24 | 17 |
| Its standby could not feed it | | 4 | 7 |
| Picture: the root has none | 30 | 13 | 8 |
| The root has it, and the listener gets none | 43 | 59 | 56 |
| It comes too late | 3 | 16 | 27 |

**Why the last were last.** The tail of sound now waits for the same three things as the median, only over slower links. Deep trees and queues have almost left it. The worst pictures are in calls on mobile networks, where the root has the picture and it comes down late or not at all, and in gaps that begin seconds after the death.

**One phase got worse.** The last 1% know their new host 0.4 s later. In the two slow calls that were traced, the host had [stayed](host-stays.md) when it lost the root. Its death then costs no sound and needs no new root, and it is noticed later.

**What to take next.**

- The median is the backup's wait of 125 ms and one trip, so only an earlier takeover can reach 150.
- A fade's p99 is 1.1 to 1.4 s. In its last 2%, two thirds of the gap is sound that waits in the talker's own modem. The talker's picture can then be gone for 10 s, because none reaches the root.

## Once connections cost a tab its processor

The simulator now charges a tab for each connection that it opens. On three fresh seeds, [standing in](standing-in.md) brought the median gap at a host's death to 129 to 135 ms. The tails are longer than before, and nearly all of the longest gaps are in calls of phones on mobile networks.

The p99 of a transfer rose from under 320 ms to between 803 and 1,294. In 29 mobile calls, four fifths of the long gaps were audio that waited in the talker's or the new root's hop, and not in a modem. Every camera dials the successor at once, and a phone prepares one connection at a time.

| trial, on those calls | transfer, median / p99 | audio on time | tiles seen |
| --- | --- | --- | --- |
| None | 126 / 1,556 | 0.969 | 0.551 |
| The old root drains for 1.9 s instead of 1.2 | 120 / 1,671 | 0.973 | 0.572 |
| For 2.4 s | 127 / 1,671 | 0.971 | 0.565 |
| Members who do not talk take turns to dial a hub, over 4 s | 105 / 520 | 0.982 | 0.605 |
| Over 8 s | 114 / 623 | 0.981 | 0.596 |

Our first guess, that the old root left its subtree too early, was wrong. Taking turns, for hubs that are phones, was then run on the three fresh seeds. The p99 of a transfer fell to between 256 and 279 ms, that of a fade to between 795 and 1,245, and nobody was orphaned. But the p99 of a host's death went from 369, 344 and 426 ms to 770, 324 and 713. Two or three calls set such a figure, so we ran five more seeds, after mending [a fault in how pages pair up](bugs/two-pages-take-turns-at-waiting.md).

| 200 calls on each of the seeds 50411 to 50415 | transfer, p99 | host's death, p99 | audio on time | `orphaned` |
| --- | --- | --- | --- | --- |
| Neither change | 819 to 1,024 | 373 to 516 | 0.9927 to 0.9937 | 2 |
| Video waits behind 10 ms of a page's processor, not 20 (three seeds) | 860 to 1,360 | 389 to 557 | 0.9913 to 0.9930 | 4 |
| That, and taking turns | 233 to 291 | 356 to 819 | 0.9937 to 0.9947 | 4 |
| **Taking turns, and the processor's queue drains at 85%, not 90%** | 242 to 446 | 406 to 680 | 0.9945 to 0.9948 | 0 |

We kept the last. The transfer's gain is far outside the spread between seeds. The p99 of a host's death has a median over the seeds of 434 ms with both changes and without them, but its worst seed is worse, and that is not traced. [The processor's share](a-pages-processor.md) was not run alone on these calls.

## The phases with the harsher simulator (3b0e3e84)

These are the same 200 calls of seed 7301. The simulator now also charges for connections, so the floor of the first table is somewhat too low.

| phase | listeners | half | 90% | 99% | all | floor, half / 99% |
| --- | --- | --- | --- | --- | --- | --- |
| There is a new root | 2,421 | 163 | 231 | 4,296 | 4,648 | |
| First sound that was spoken after the death | 2,808 | 233 | 345 | 480 | 652 | |
| First such picture | 2,808 | 430 | 649 | 1,592 | 2,648 | |
| The new host is known | 2,808 | 528 | 1,270 | 1,351 | 1,469 | |
| Events flow again | 2,808 | 532 | 1,274 | 1,357 | 1,476 | 299 / 575 |
| **The longest gap in sound** | 2,808 | 128 | 230 | 348 | 487 | 123 / 241 |
| **The longest gap in the talker's picture** | 2,808 | 350 | 591 | 1,844 | 2,586 | 199 / 426 |

| what a listener waited for, % of its gap | the first 90% | the next 8% | the last 2% |
| --- | --- | --- | --- |
| Sound: the backup has not taken over | 32 | 41 | 64 |
| Its claim is on the way | 6 | 27 | 12 |
| The first packet is on the way down | 44 | 21 | 15 |
| Picture: the root has none | 32 | 17 | 3 |
| The root has it, and the listener gets none | 43 | 51 | 32 |
| It comes too late | 3 | 18 | 58 |

The usual gap in sound is now at its floor. The worst pictures are all in calls of phones on mobile networks, where the picture comes down the tree late.

**Events got worse at the 90th percentile,** from 759 to 1,274 ms, although the election itself is quicker. For 387 of the listeners no new root was needed, where it had been 40. So the host that died was probably not the root in a seventh of the calls, and such a host is noticed later. Why more hosts now stay apart from the root has not been traced, and is the first thing to take next.

## The phases of release 0.6.0 (a14481bf)

These are the same 200 calls of seed 7301. [Hosts stayed apart](host-stays.md#why-so-many-hosts-stayed) because a founding phone unseated itself, and that is mended.

| phase | listeners | half | 90% | 99% | all | floor, half / 99% |
| --- | --- | --- | --- | --- | --- | --- |
| There is a new root | 2,781 | 161 | 229 | 329 | 334 | |
| First sound that was spoken after the death | 2,808 | 232 | 337 | 459 | 1,667 | |
| First such picture | 2,808 | 439 | 705 | 1,713 | 2,901 | |
| The new host is known | 2,808 | 517 | 711 | 1,273 | 1,390 | |
| Events flow again | 2,808 | 522 | 714 | 1,277 | 1,396 | 299 / 575 |
| **The longest gap in sound** | 2,808 | 135 | 207 | 345 | 1,458 | 123 / 241 |
| **The longest gap in the talker's picture** | 2,808 | 377 | 657 | 1,514 | 2,997 | 199 / 426 |

| what a listener waited for, % of its gap | the first 90% | the next 8% | the last 2% |
| --- | --- | --- | --- |
| Sound: the backup has not taken over | 39 | 37 | 37 |
| Its claim is on the way | 7 | 22 | 25 |
| The first packet is on the way down | 43 | 21 | 15 |
| Its standby could not feed it, or it had none | | 5 | 11 |
| Picture: the root has none | 34 | 20 | 19 |
| The root has it, and the listener gets none | 42 | 52 | 43 |
| It comes too late | | 19 | 31 |

**The earlier tails were too kind.** The calls in which the host had stayed apart were mostly those of phones on mobile networks, which have the longest gaps. Their host's death had cost no sound. Now it does, so some tails are longer on the same calls.

| 200 calls, 87c52bc2 and then a14481bf | host's death | time without a host, p99 | transfer, p99 | fade, p99 | `wire_ratio` | `talker_kbps` | `orphaned` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Five TURN servers, seed 47103 | 135 / 356, 139 / 401 | 1,294, 688 | 283, 242 | 918, 1,114 | 1.64, 1.60 | 551, 558 | 0, 0 |
| One TURN server, seed 47101 | 135 / 451, 147 / 967 | 1,360, 737 | 1,065, 471 | 975, 1,294 | 1.71, 1.67 | 467, 452 | 29, 0 |
| One TURN server, seed 47103 | 130 / 397, 143 / 1,556 | 1,393, 754 | 336, 328 | 1,008, 1,130 | 1.66, 1.62 | 526, 530 | 14, 7 |

That does not explain all of it. We traced the last row. Three of its four worst calls are of mobile phones, whose mended tree is too deep for 400 ms when every hop detours through one TURN server. With only the founder's fix, those three are as bad, and the p99 is 477. The fourth call sets the p99, since it has 32 listeners. Its host died while a transfer was still draining, and the talker had no link to the new root, so its sound went up through its parent for 1.3 s. We did not establish whether [the limit on dials](ushers.md) made that likelier. The first row with one server was not traced.

**A fade's p99 is worse in all three rows, and the cause is not known.** In 300 small calls whose talker always fades, it went from 1,343 to 1,442 ms, while the median fell from 549 to 532.
