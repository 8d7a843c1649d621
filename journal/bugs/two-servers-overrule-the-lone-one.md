# Two servers that return overrule the one that went on alone

**Found by** a test from outside, of restores.

**How it showed.** Two of three servers lost power, and the third was restored to go on alone. When the two booted again, members preferred them. An acknowledged line was lost, and a kicked guest got in.

**Cause.** The two vouched for each other, and nothing told them of the restore.

**Fix.** Two that lost power together now hold no [pledge](../pledges.md), and wait. For any other two, the lone server answers their next datagram with a dismissal, which they store before they exit. It does so only once a call has had a host there. A review showed that a needless restore would otherwise stop two servers that alone had the latest events.

**Test.** `Vouching.TwoThatReturnStopForOneThatWentOnAlone`.

**Cost.** Two servers that members can reach, but that cannot reach the lone one, still answer. Nothing tells them from a pair beside a dead server. If calls went on at both sides, the lone one prevails, and the pair's events are only in their files.
