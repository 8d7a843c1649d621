# Video stopped while every home uploaded

**Found by** the test that compares the swarm with the simulator ([how](../everyone-uploads.md)). Independent testing
traced it to 63eaec0.

**How it showed.** Four members with cameras of 150 kbit/s on uplinks of 8 Mbit/s each start an upload, and 13% of the
frames arrive.

**Cause.** With a queue on every uplink, delay shows both ways on every path, which is the sign of a link that all share.
Each member then cut its video by a fifth every half second for as long as the queue stayed, and the uploads took what
was left.

**Fix.** Giving way is a trial now. If the queue outlasts 2 s of it, with little loss, flows that back off are keeping
it, and the peer keeps half of its rate as it does beside one upload. A call that needs under 80% of that rate in all
is spared the trial, unless the queue overflows or passes 250 ms.

**What failed.**

| attempt | result |
| --- | --- |
| A trial of 1 s, and nothing else | `tiles_seen` went only from 0.47 to 0.59. A picture in one size is either sent or stopped, and is slow to come back |
| A verdict after 1 s, whatever had been lost meanwhile | A real crowd was acquitted, and `ACallBehindOneBottleneckSendsLessAndRecovers` failed |
| The verdict ends at any loss of 12%, and moves no child | In a call of ten, 0.50 of the frames came. Each keyframe overflows a queue that an upload keeps full |
| A small call is spared only until its first loss of 12% | 71% and 84% of the frames on real processes. Among few datagrams that is chance |
| A call that is spared keeps its tree | 68%: the root's three children did not fit its half, and none moved |

**Tests.** `test_tiles_go_on_while_everyone_uploads`, which was an expected failure: 0.47 before, and 0.96 now.
`Homes.ALargeCallStopsGivingWayWhenEveryHomeUploads`: 0.18 of the frames before, and 0.95 now.

**Cost.** Audio in time stayed at 0.999 in the first, and fell from 0.999 to 0.992 in the second.
