# A host's death among tabs and phones

The headline was within a tenth of its floor for native peers with some fibre, and nobody holds such calls. In `scenarios/real-calls.toml` every member is a tab, and 60% are phones. All figures here are simulated. Pairs are the median and the p99 of the audio gap in ms, with TURN in each of five regions unless they say otherwise. A p99 of 500 calls rests on a few large mobile calls, and moves by a third or more by chance, so the p90 is given where it says more.

Causes were found with a probe that charges every 10 ms of each listener's longest gap to the state of its way from the talker. Each change was a switch in one binary, so the rows of a table are the same 500 calls of seed 7301.

## A harsher simulator moved the bottleneck

Tabs now pay for each datagram, and newcomers have cameras.

| the model | host's death | transfer, p99 | `orphaned` | largest cause of the death's tail |
| --- | --- | --- | --- | --- |
| Datagrams are free | 182 / 672 | 295 | 12 | No root yet, 60% |
| 100 µs each, 300 on a phone | 193 / 2,589 | 1,524 | 121 | The root's processor, 62% |
| The same with one TURN server | 190 / 3,375 | 2,621 | 171 | |

The first model was wrong twice. It charged 163 µs to send and 103 to receive, but those are sums over several threads, and only the busiest thread limits a page. A real relay has been seen to handle 10,000 a second, which is the 100 µs. It also added the wait after the link's own, where the two really overlap, so every train read the uplink too slow, and the talker fell to 357 kbit/s. The phone's factor of three is still a guess, and most of what follows depends on it.

## Each change by itself

| change | before | after | cost |
| --- | --- | --- | --- |
| Leave a parent that is 100 ms late | Fade 324, p90 1,455 | 201, p90 642 | 3% more changes of parent |
| The same at 60 ms, which was chosen | | 170, p90 747. Where the relay is not the talker, p90 1,225 became 261 | The same |
| An only child takes any witness | Death 193, p90 374 | 182, p90 349 | None seen |
| One short burst does not count | Death 193, p90 374 | 186, p90 336 | With the first four together, 18 became 24 roots an hour in 80 calls of `bursts` |
| Forgive 45 ms of any bursts instead | | 186, p90 334 | Not chosen, since it also weakens the wait where bursts keep coming |

The next rows add to those three, and each names what it adds to.

| change | host's death | transfer, p99 | `orphaned` | talker, kbit/s |
| --- | --- | --- | --- | --- |
| The three, at 100 ms | 178 / 1,606 | 1,704 | 114 | 507 |
| A: the three, and fewer heartbeats on uploads | 180 / 1,262 | 2,687 | 50 | 505 |
| A, and a transfer picks phones last | 180 / 1,262 | 811 | 50 | 505 |
| That, and a phone offers at most 8 Mbit/s | 174 / 1,016 | 446 | 55 | 529 |
| B: A, and a phone offers at most 6 Mbit/s | 178 / 1,024 | 1,458 | 67 | 500 |
| B, and idle senders are spared | 172 / 827 | 688 | 37 | 518 |
| That without paced notices, with lateness at 15 times its delay, and climbing while unsteady | 174 / 688 | 471 | 36 | 509 |

A count of datagrams by kind found the heartbeats. A phone that was the root of 25 received 832 datagrams a second, and 280 of them were empty heartbeats of uploads. A cap of 4 Mbit/s cost a tenth of the talker's rate, and so did capping all that a phone sends rather than its room for children.

## Crowds

With cameras for newcomers, `top-of-the-hour` collapsed: the root of 150 handled 14,000 datagrams a second. These are 18 calls of 60 and 150.

| with the three changes and fewer heartbeats | death, p99 | `audio_on_time` | tiles seen | `orphaned` |
| --- | --- | --- | --- | --- |
| Nothing more | 11,403 | 0.79 | 0.53 | 536 |
| Cameras beyond the lineup's 88 stop uploading | 5,571 | 0.83 | 0.57 | 275 |
| And no silence, no idle orders, and the phones' cap | 11,141 | 0.87 | 0.62 | 335 |
| And long notices are paced | 909 | 0.91 | 0.66 | 242 |
| And two spare links in place of six | 8,651 | 0.89 | 0.64 | 255 |
| And lateness at 30 times, with a margin of 60 ms | 1,753 | 0.94 | 0.71 | 150 |

The last took the talker from 195 to 180 kbit/s. Fewer spare links gained nothing, and were not kept. Crowds of 150 are still overloaded for seconds after they have come: the root passes on 3,300 probes and 800 tickets a second for members who have no link yet. That is the next thing to cure. A refused newcomer still waits between its asks.

## What the stories changed

- Lateness at 20 times its delay outweighed having any video in calls whose video is plain, and members stayed without it. It applies only to layered video, whose pictures are priced higher.
- A step of 90 ms in a parent's delay passed for a lag, and moved a child that lost its video by it. So the lateness must grow: from 40 ms, by another 20. A parent that the application chose is not left either.
- Withholding silence hid a program's faint sound. Only pages withhold it.

## What failed

- Leaving a root that lags gained nothing when the root's uplink fades: 483 / 2,048 became 512 / 2,359. Every other feed passes the same link.
- An earlier trial doubled the calm p99 on links that stall. In 120 such calls it was 737 before, 1,212 with the lag alone, 868 with the witness alone and 590 with everything, while the p90 stayed between 370 and 386. So it was chance.

## What was left

[Where the time goes](where-a-death-goes.md) has the later figures.

On three fresh seeds of 400 calls the death costs 170 to 174 / 623 to 1,196, against a target of 150 / 350. On the first of them it cost 195 / 3,932 before.

- The median is the backup's wait of 125 ms for a Wi-Fi scan, and then a claim and a trip on mobile links. That wait shrinks only after 30 s of a steady feed, and these trees are 15 s old. Shortening it was not tried.
- The tail is large mobile calls, in which a phone must be the root. Its processor and the depth share it. A cap from each page's measured processor would replace the fixed 8 Mbit/s.
- A fade's p99 of 1,500 to 1,650 is the relay that is also the talker. Its audio waits in its own modem's queue until its controller has convicted the link, which takes a second. Children that leave for a lag could tell it sooner.
- The scenario's packets of 1,100 bytes often exceed a page's limit on a feed, and go as two pieces. A real page's are at most 1,068.

## The other scenarios

All the changes together were compared with the commit before them, on the same calls. At the host's death, 151 calls of `host-loss` went from 93 / 471 to 93 / 455, and 145 of `host-loss-wired` from 85 / 174 to 88 / 184, which is too few calls to tell from chance. `all-phones`, `blameless`, `endings` and 360 searched calls showed no new violation. In 600 searched calls with pages, on an earlier state of these changes, 583 converged before and 584 after, but `orphaned` rose from 37 to 55 and `two_hosts` from 1 to 2, while `silent_failure` fell from 2 to 0. That is not traced. The other scenarios were played only as the tests play them, with one call of each group: `bench/compare.py` underrates their cost several times over, and did not finish.

## The nearest TURN server

Offering the browser every server makes it allocate at all of them for each connection, and ICE then picks by priority and not by delay. So a page times one allocation at each, and offers only the quickest. `link::TurnChoice` makes that choice for the page and the simulator alike. One server in place of five costs 178 / 1,933 where five cost 174 / 1,196, and TURN's share of all bytes is 43 to 44% either way. That share is high because the simulated pages take TURN at once for every pair that needs it. The page's side has been tested against a fake browser only.

## A planted bug that was missed

`connected-on-stale-packets` lifted the limit on the age of the root's packets. But the check of late speech notices the same delay, so the peer still said `disconnected`, and the checker rightly counted nothing. The bug is now planted in the limit that both checks share, and causes 8 `silent_failure`.

## Two searched calls

**Silent for 6 s** (`--pages --council servers --seed 615207 --call 691` on 0.5.1). A guest heard of its admission 4.4 s late, and that very offer restarted the 5 s after which it says `disconnected`. Only a refusal dates the wait now.

**Two roots for 4.4 s** (`--pages --council servers --seed 70110232 --call 192`). The checker was wrong. It took datagrams that had come by TURN for a direct path between two NATs, and so demanded that two roots meet while the only server, with its TURN, was down. `--seed 88003 --call 2448` is another kind, and is not mended: a root had roamed, the other was behind a symmetric NAT, and the one member who could reach both took 4 s to learn the new address.
