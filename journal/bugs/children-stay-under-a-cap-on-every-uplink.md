# Children stay with a parent when every uplink is capped at once (open)

**Found by** the checker, in `scenarios/variants/sudden-caps.toml`.

**How it shows.** Every uplink falls to 1.3 Mbit/s within 3 s. In 35 of 500 such calls a parent is `overbooked`: for over 3 s it keeps more children than that carries.

**Cause.** Twelve of those calls were traced. In about half, the parent's own video comes in fits and starts, since everyone above is capped too. It overloads its link for under a second at
a time, so no trial starts, or one starts late. In the others the trial has ended and the parent sends little but audio. Its children have nowhere to go, and the checker still books whole pictures for them.

**What failed.** Failing calls of those 500:

| change | calls |
| --- | --- |
| none | 35 |
| a trial of loss judges by what was sent over the last half second; every trial does | 30; 33 |
| the room is what got through, during a trial with loss; during every trial | 34; 37 |

None is beyond chance, and none was kept. [Remembering an overflow](../talker-first.md) mended four fifths, but cost video under bursts.

**A second attempt** traced 17 more calls, and found three further causes. A trial acquits its peer if its pace, taken from before the cap, stays above the link's rate, or if the queue drains too slowly.
Video passes from one surplus child to another, and both are booked. And behind a bucket, a parent whose own feed is starved sees neither a queue nor a loss, so nothing tells it of the cap. Failing calls of 400, on seed 33:

| change | all three links | without the bucket |
| --- | --- | --- |
| none | 27 | 17 |
| a trial convicts if the queue overflowed during it, or if most is still lost behind a queue | 22 | |
| and a child counts as having video again only once it is sent some | 19 | 23 |
| two overflows at one rate, each behind 16 ms of queue, cap the budget for 4 s | | 13 |
| the same behind 4 ms, with the rule for children and that for lasting loss | | 8 |

None was kept. The last is close to what cost video under bursts before, and still leaves half.

**A third attempt** kept loss behind a queue under suspicion through its dips, so that a trial starts sooner. Of 160 calls on the shallow link, 11 failed before and 4 after. With the rule for children too it was 8, and with that rule alone 6.
That is no cure, and its cost under bursts was not measured, so it was not kept.

**Test.** `KnownIssue.ChildrenLeaveAParentWhenEveryUplinkIsCappedAtOnce`, an expected failure.

The shipped scenario's test played one such call, so any change of timing could fail it, and twice did. Of 200 calls, 17 fail in 0.4.0 and 12 in 0.5.0.
It plays that call again. `SuddenCaps` plays 30 besides, and allows five to be overbooked, and no other violation. That is a bound on the bug, and no fix.
