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

## A deep queue hides itself

A trace showed round trips of 2.9 s and a queue of 0. The uplink's queue was what two thirds of the contacts saw, and a deep one spoils most of them. A contact who was first met through it sees none, another takes its
onset for a stall, and a third's own queue cancels it. Now one contact's word for over 400 ms counts, unless another's whole round trip is shorter.

Once it was seen, audio and control kept their 300 kbit/s, so 2.5 s of queue took 6 s to drain. Behind a second of queue the peer now sends a fifth of what the line carries.

These are 200 calls in which two thirds of the members have a bucket and 2.5 s of queue. Each kept row adds to those above.

| change | calls with an orphan | kept |
| --- | --- | --- |
| None | 118 | |
| One contact's word counts | 75 | yes |
| No trains to a contact with a queue | 80 | no |
| Two fifths of the rate behind a second of queue | 67 | |
| One fifth | 34 | yes |
| A trial of 3 s | 31 | no |

**Test.** `DeepQueues.AreDrainedInTimeInMostCalls`.

**Cost.** A talker behind a second of queue loses most of its late audio during the trial, even if the queue is an upload's. In small runs of `homes`, `bottleneck`, `sudden-caps`, `blameless` and `thin-listeners`,
audio and frames on time moved by under 0.001.

With a later change of timing, `ChokedTalker` then found a root that said `connected` through 6 s of stale speech. Once speech has been stale, only speech that is in time, or a pause, now ends that.

**Left.** The train that finds a bucket's end can itself fill the queue, and a bucket that has refilled lets trains raise the rate again.
The expected failure is `TalkersOnThinLinesWithDeepQueuesAreHeardWithinSixSeconds`.
