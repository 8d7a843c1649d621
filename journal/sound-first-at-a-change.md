# Sound first, when the tree changes among phones

[The table of phases](where-a-death-goes.md) showed that the last listeners were last for four different reasons, and that none of them was the wait for a takeover. This file has the change for each. All figures are simulated on `real-calls` with TURN in five regions, as the median, p90 and p99 in ms. Each change was a switch in one program, so the two sides of a row are the same calls of seed 7301. A p99 of 50 calls is one or two calls, so read the p90 first.

## Orphans went where there was room for video

On mobile links three levels just fit into 400 ms. An orphan took the standby that had a slot with video, which was often two levels further down. Its whole subtree then heard everything too late, for the one or two seconds that it takes to notice that and climb back.

Layered pictures can be thinned, and a planned move mends that without a gap. So where video is layered, sound now chooses the seat.

| change, in 48 calls of mobile phones | host dies | relay dies |
| --- | --- | --- |
| Before | 274 / 454 / 1,425 | 145 / 301 / 926 |
| A child of the root always stands by at the backup, and any other where it stays in time | 283 / 409 / 1,688 | 133 / 246 / 1,720 |
| And the root prefers a backup that is its own child | 250 / 396 / 1,606 | 152 / 271 / 582 |

Half of all backups had been two levels down, so they missed the root one hop later than its children did. A new root also refused orphans, because it counted slots without video only after it had given every other child a full view. It now offers a slot for each 260 kbit/s, and an orphan without a standby ranks seats in time first. Those two together took the p90 from 350 to 324 in 72 calls.

With plain video the choice of backup gained nothing in 40 calls of `host-loss-wired`, where the planner brings the backup up anyway. So it applies only to layered video.

## A successor had no link to the talker

A page opens a link only when it needs one, which takes a phone more than a second. A transfer crowned its successor after 400 ms. The talker's audio then went up the old tree and down the new one, and was late until the link opened.

The root now names the talkers and its own children to the successor, and goes on when that has those links, or when the preparation's time is up. In 72 mobile calls the transfer went from 100 / 235 / 893 to 95 / 169 / 315.

Naming the successor as the backup would have opened the same links with no new message. But the call would then have no backup if both roots died.

## A fading talker filled its own modem

At 400 kbit/s a talker's video fills a queue of 400 ms in a seventh of a second. The controller began its trial after 0.8 to 2.5 s. It takes the least delay of 180 ms, distrusts a jump as a stall, needs two witnesses, and counts a stale receipt as proof that there is no queue. Each of those is right for a queue that stands.

A receiver sees every datagram, so it can tell much sooner. If one sender's datagrams come ever later while another's come on time, the queue is new and is not at its own end. It then sends a receipt at once, with a bit that says so, and the sender begins a trial on that word alone.

These are 80 small calls in which the talker's uplink always fades, as the root's too if it talks.

| change | gap |
| --- | --- |
| Before | 483 / 1,267 / 2,556 |
| Receipts tell the newest delay, and stale witnesses do not count | 451 / 1,073 / 2,228 |
| In its place, the receiver rules out its own end, and one witness is enough | 459 / 1,003 / 1,556 |
| And the trial allows for the queue's growth during the round trip, and rations audio from its start | 426 / 870 / 1,229 |
| And the backup gets no copy meanwhile | 410 / 965 / 1,163 |

The third row began the trial after 0.28 s and gained little, which was a surprise. The reported queue was a third of the real one by then, so video came back before it had drained.

Two stories then failed. The pacer lets a burst of control build a queue on purpose, and that passed for a fade. A surge is now ignored if the sender's own model explains it.

Letting children tell the talker as they leave was not built. A talker that is a leaf has no children, and the receipt comes as soon.

## Video under loss had no room for repair

Seven of the eight worst calls for pictures had 10% loss, and their freezes had nothing to do with the death. Pictures filled 85% of each relay's uplink. Parity then made the uplink full, a full uplink forbids parity, and a resend on each hop is too late.

A peer now divides what it allots to pictures by 1 + k × (loss − 3%). These are 32 calls with 10% loss.

| k | the picture's gap at a death | talker seen | its kbit/s | tiles seen | sound's gap |
| --- | --- | --- | --- | --- | --- |
| 0 | 729 / 2,396 / 3,703 | 0.79 | 493 | 0.90 | 156 / 268 / 877 |
| 5 | 422 / 1,138 / 1,966 | 0.93 | 460 | 0.92 | 145 / 222 / 557 |
| 10 | 369 / 872 / 2,458 | 0.95 | 392 | 0.88 | 145 / 250 / 1,032 |

It is 6, which the room for children already assumed of an upload.

## What was tried and not kept: an earlier takeover

The median gap is the backup's wait of 125 ms and one trip to its new children. The backup could take over one trip sooner, since children swap only if the root is still silent when its audio reaches them.

| 200 calls | host dies | roots an hour in the first minute of `wifi-scans` |
| --- | --- | --- |
| As it is | 172 / 264 | 48 |
| Always one trip sooner | 145 / 251 | 99 |
| Only until the call's feeds have first paused | 154 / 258 | 56 |

Either meets the target for the median, or nearly. But a pause of 100 ms then changes the root twice, and `HostLoss.ABriefStallChangesNothing` promises that it changes nothing. The milder form would also help only in a call's first 30 s, which is when this scenario kills the host and real hosts seldom die. It is commit ed4f1538.

The backup cannot send its audio ahead without taking an epoch either. It would be forwarding from a second source while it has a parent.

## A relay showed a picture that it did not pass on

Some single listeners saw nothing for two seconds while their parent saw the talker. The parent had just moved, and got only the middle size until the largest had a keyframe. Its own viewer turned to that size. But its gate to the child still counted the largest as flowing, and let a size stand in only if none did.

A gate now does as the viewer does, when its size has brought nothing for 300 ms. In 109 small and medium calls, the picture's gap at a death went from 365 / 651 / 1,130 to 356 / 577 / 942.

## A faded uplink drained too slowly

After a surge the talker slowed to 40% of what got through. But control may always queue, and with the rationed audio it took two thirds of the 400 kbit/s. So a full queue stood for a second, and all the audio that joined it was late.

A peer now sends only 30 kbit/s while a long surge drains. These are 80 calls of `real-calls` in which the speaker's uplink always fades. The figures are each call's median gap, for the calls in which the speaker was not the root.

| hush | median call | 90% of calls | calls over 900 ms |
| --- | --- | --- | --- |
| None | 624 | 1,082 | 11 of 57 |
| From a surge of 200 ms, for its length | 618 | 955 | 7 of 53 |
| The same for 1.5 times its length, which was kept | 594 | 896 | 6 of 62 |
| From 100 ms, for 1.3 times | 625 | 1,059 | 10 of 66 |
| From 150 ms, for 1.9 times | 615 | 968 | 13 of 73 |

The gain is small, and near the noise. What is left is the queue itself: 300 ms pass before the sender knows, and a queue of 400 ms takes as long to drain. A page's carrier also goes on checking new connections, which the pacer cannot hold. The talker's picture can still vanish, since control and two copies of its audio leave under 100 kbit/s.

## Pictures waited for a keyframe

Three quarters of the picture gaps over 800 ms began after the death's own gap had ended, at a move, a change of size or a change of talker. Each needs a keyframe. They come in bursts, and the sender spaced its answers by 500, 750 and then 1,200 ms. These are 200 calls of `real-calls` that end after the host's death, without the group on mobile networks, whose pictures are late for their depth.

| spacing of a layered camera's keyframes | seed | p90 | p99 | gaps over 800 ms |
| --- | --- | --- | --- | --- |
| As it was | 7301 | 651 | 1,168 | 98 |
| 200 ms for the smallest size alone | 7301 | 643 | 1,639 | 139 |
| As it was, and asks are repeated after 300 ms instead of 600 | 7301 | 629 | 1,314 | 129 |
| Always 250 ms | 7301 | 551 | 1,183 | 46 |
| 500 ms, and 1,200 in a run | 7302 | 653 | 1,334 | 119 |
| 250 ms in a burst, and 1,200 in a long run | 7302 | 551 | 992 | 51 |
| 250 ms in a burst, and 500 in a long run | 7302 | 521 | 784 | 19 |

The last was kept, but a long run is still slowed to 1,200 ms on a congested uplink and in a large call, where newcomers ask all the time. Plain video and screens are spaced about as before, since no relay can thin them.

## What the fall in tiles on mobile networks paid for

Tiles seen in calls of mobile phones had fallen from 0.76 to 0.68, and fell further once the simulator charged tabs for their connections. Each candidate was switched off by itself, in the same 19 such calls with a host's and a relay's death.

| switched off | tiles seen | audio on time | sound's p99 at the two deaths |
| --- | --- | --- | --- |
| Nothing | 0.631 | 0.982 | 754, 361 |
| The standby that is chosen for sound | 0.648 | 0.974 | 1,458, 2,081 |
| The slot for each 260 kbit/s | 0.664 | 0.983 | 1,008, 369 |

In an earlier run of those calls, leaving no room for repair gained 0.01, and ignoring the processor nothing. So most of the fall is the price of shallow trees, whose full parents thin their tiles. Both rules were kept.
