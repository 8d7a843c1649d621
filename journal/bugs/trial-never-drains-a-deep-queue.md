# A talker on 520 kbit/s kept its own queue full (open in part)

**Found by** the checker, in a workload from outside. We showed it again with uplinks of 520 kbit/s, some behind buckets, and queues of up to 2.5 s.

**How it showed.** A talker offers its uplink more than it carries, and nobody hears it in time for over 6 s.

**Cause.** A trial paces at 92% of what receipts say was delivered. So few datagrams tell that only roughly, and traced trials ran at 600 to 760 kbit/s.
The queue then stayed, and passed for someone else's. The talker went back to half of the rate that its trains had found through the bucket, which was five times the line's.

**Fix.** Behind 400 ms of queue no audio is in time anyway, so the trial paces at half of what was delivered. Audio and control keep their least pace.

These are 720 calls of 3 to 9 with two talkers, in which half of the members have such a line and the host dies. Each row adds to the one above.

| change | calls with an orphan | kept |
| --- | --- | --- |
| None | 27 | |
| Half the pace behind 400 ms | 19 | yes |
| A trial goes on for a second more while its queue shrinks | 18 | no |
| A member with one direct neighbour takes that path for its uplink | 20 | no |

In 300 calmer calls, audio on time rose from 0.959 to 0.962, and calls with an orphan went from 2 to 1. Counts this small are weak evidence. In 31 calls of `homes` nothing changed.

**Test.** `ADeepQueue.IsDrainedWithinSixSecondsThoughReceiptsOverstateTheLine`. Without the fix that queue never drains.

**Cost.** Beside an upload that keeps over 400 ms of queue, video has less room until the trial ends.

**Left.** Most of those calls. A bucket that has refilled lets trains raise the rate again, so each turn to speak can cost 2 to 4 s of audio. A member whose first datagrams to a contact came through the queue
sees none on that path. And two thin members who send to each other take their two queues for a shared one, and start no trial.
The expected failure is `TalkersOnThinLinesWithDeepQueuesAreHeardWithinSixSeconds`. There two thirds of the members have a bucket and 2.5 s of queue: 47 calls of 100 have an orphan, and 4 keep two roots too long.
