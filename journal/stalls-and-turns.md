# Why the headline got worse, and what shortened video's gap

Gaps are p50 / p99 in ms, with peers told nothing, in calls cut to 15 s. Stalls strike at the same times in every build, so calls can be compared one by one.

## The headline had got worse
On the same 600 calls of `host-loss`, 0.4.0 had 98 / 573 and we had 98 / 614. The p99 is a phone's stall, and where the *speaker* stalled, every listener waited
about 30 ms longer than before. A stalled modem holds all that it is given, and then sends it in order. The [spare audio](missed-sound.md) had made each packet
four times as large, on two uploads. With the hails of a roll call, that filled the modem's 100 ms, and the first audio that was still in time was dropped.

| 1,000 calls, seed 7711 | audio | mean ms beyond 480 |
| --- | --- | --- |
| 0.4.0 | 98 / 606 | 2.29 |
| before these changes | 98 / 631 | 2.74 |
| all of them | 97 / 590 | 2.07 |
| but a stalled speaker still sends spare audio | 97 / 606 | 2.47 |
| but a roll call hails everyone before it has a witness | 96 / 590 | 2.22 |

Noticing the stall after 50 ms, not 80, gained about 5 ms for each stall, in 52 calls with many stalls. Asking for a keyframe at the first datagram after a stall,
without waiting for the root's report, gained nothing, and is not in. Note that the seed moves this p99 by more than any change does.

In one traced stall of 530 ms the gap is now 575. Of the rest, about 25 ms is video that was sent before anything could show the stall. Video's gap there is 750,
because the keyframe takes 270 ms from the request to the root, among stale frames and later ones. Sending it alone might gain 50 ms. We did not try that.

## Why video's tail is a thin speaker
At a death, the oldest frame that the next root lacks has already made one trip to the dead root. The speaker then waited for the takeover, and for word of it.
The frame was some 230 ms old before it left again, and the two trips that remained took it to about 350 of its 400. On a thin uplink the backlog drains slowly,
so any resend made it and its successors late. Two changes help.

- **The video turns to the backup as soon as the root is missed.** It is held back from the root meanwhile, so a thin uplink never carries it twice.
- **A hole that an earlier hop left had no protection.** Parity needs a whole frame, so the one packet that every later frame waited for went once, behind the backlog.
  Our first cure sent copies of each such packet, which is very dear for half a keyframe. Wired video's p99 in that build was 639, against 549 before, though we
  did not prove that to be the cause. The hop now credits the receiver with what it has, and sends parity over the whole frame.

| 104 small wired calls, seed 7712 | video at the death | mean ms beyond 300 |
| --- | --- | --- |
| both | 190 / 406 | 5.8 |
| no early turn | 203 / 426 | 8.8 |
| no parity for holes | 197 / 471 | 6.7 |

In 1,000 calls of all sizes the early turn by itself took that mean from 16.1 to 13.5.

The gaps of seconds that we traced are beyond the links. In each, a phone had to carry a stream twice at 10% loss: it was the only survivor that a member behind a symmetric NAT could
reach, or only phones and DSL were left. A plain stream has no smaller size to fall back on.

## Audio at a death
The wired tail is a backup in another region, which hears of the silence a trip late and is then a trip away. It is put there to outlive a regional outage.
A quarter of that preference gave 89 / 178 against 90 / 178, so it stays. Letting the accusers' median limit overrule the backup's, in place of their largest, took 182 to 178.

One call had a gap of 1.7 s at a root that had handed over. It was waiting to ease media that no longer came to it. It now moves at once.

## A pause at the root
We looked again for a way to swap the feed early and move the role late. A member may have only one parent, so the early swap is the move, and to undo it moves everyone twice.
But a takeover moves nobody who hears the old root again before the new one's first packet. In a steady call of five, of eight pauses:

| pause | 40 ms | 50 | 60 | 75 | 100 |
| --- | --- | --- | --- | --- | --- |
| moved the root, at a round trip of 30 ms | 0 | 0 | 4 | 8 | 8 |
| at 50 ms | 0 | 0 | 0 | 1 | 8 |

So only short paths were too eager for 50 ms, and they have gap to spare. The backup now waits until its first packet would arrive 75 ms into the silence.
With [fewer pulses](idle-calls.md), that took 120 `handoff` calls from 80 / 143 to 83 / 139. Any longer pause that is to be borne adds its length to every death's gap.
A member that has left a living parent is no longer steady for five minutes. A feed with over 6% loss still waits only about 50 ms.

## Bursts
We logged what the backup and its accusers knew at each takeover, at 200 true deaths and at the onset of bursts in 100 calls. The old rule wanted two accusers that had each lost a
burst of over 75 ms, which few had. But in half of the needless takeovers most had lost shorter ones, and at true deaths hardly any had. So the wait now grows with the median time lost.

| 500 calls, seed 7711 | changes of root a call, in the first 20 s of bursts | wired audio at a death |
| --- | --- | --- |
| the old rule | 0.93 | 90 / 176 |
| 12 times the time lost, up to 450 ms | 0.52 | 90 / 178 |
| 20 times, up to 560 ms (kept, with the first 3 ms free) | 0.44 | |

Six changes an hour allow `bursts` 0.5 a call in all. What is left at the onset is mostly a root whose long burst comes before any short one, which nobody can tell from a death.

## What got worse

On the same calls of seed 90417, before and after these changes, the audio gap at a death in 48 calls of `all-phones` went from 229 / 455 ms to 246 / 1,180.
A relay's death in `handoff` went from 147 to 170 at p99, and video at a death in `meetings` from 655 to 860. None is traced. The suspects are the longer
wait under bursts and the sparser pulses. The phones have [since been traced](talker-first.md).
