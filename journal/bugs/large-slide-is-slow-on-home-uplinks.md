# A large slide is slow on home uplinks (open)

**Found by** real calls on uplinks of 5 Mbit/s, in which a viewer lost one or two slides of six.

**How it shows.** In stories with everyone on 5 Mbit/s, each of 96 slides arrived whole if it was left standing. One that is turned before then is never seen. The time to the last viewer, over three seeds at no loss and at 1%:

| slide | 6 members | 15 members |
| --- | --- | --- |
| 360 kB | 3 to 8 s | 3 to 18 s |
| 500 kB | 2 to 13 s | 10 to 21 s |

**Cause,** from the trees and by reading. A standing screen costs nothing, so a parent takes eight children, and then needs 6.4 s to send 500 kB to all. The keyframe is given up before that, and viewers wait for the presenter's paced repeat.

**Tried.** Sending the newest keyframe for 10 s in place of 4. It gained little, and the worst times stayed. A stream is also retired after 3 s of quiet, which was not changed. Pricing a screen by its keyframe would give a deeper tree, and is the one to try.

**Tests.** `LargeSlide.ComesWholeOverHomeUplinks`. `.KnownIssueComesWithinTenSeconds` is expected to fail.
