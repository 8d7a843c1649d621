# An upload in a talker's home stopped its picture for good (open in part)

**Found by** a script on real processes and shaped links, in about one run of eight: 900 kbit/s of video beside a CUBIC upload on 3 Mbit/s.

**How it showed.** Within 2 s of the upload's start the picture stopped, and 4% of the frames came in the next 45 s. The upload had 89% of the link.

**Cause.** A log of the controller in 14 real runs, two of which failed, showed three things.

- When the upload backs off during a trial, the queue halves, and the talker is convicted. Two such verdicts took its rate just below the picture's.
  The next trial acquitted it, but a picture that has been withdrawn needed a tenth more than it takes, and a share never grows.
- That share was half of a rate which already leaves a margin, so about 41% of the link.
- An acquittal undid only convictions that were under 5 s apart. After a longer run, the peer took half of what was already its half.

**Fix.** A picture that has fitted for 2 s needs no margin. The share is half of the link. A run of convictions lasts for as long as its queue keeps coming back.

| 160 simulated calls of three, on 2.7 and 3 Mbit/s with jitter and stalls | frames on time |
| --- | --- |
| Before | 0.805 |
| The margin ends | 0.833 |
| And half of the link | 0.933 |
| And the longer run | 0.955 |

**What failed.** Asking a second trial to empty three quarters of the queue, and not lowering the rate for a backlog during a share. Neither gained more than 0.001.

**Test.** `Homes.ATalkersPictureComesBackAfterAnUploadHasPassedForItsOwnQueue`: 0.81 before, and 0.98 now. The script then passed 16 runs of 16, side by side on a busy machine.

**Cost.** A call that can use it takes about 4% more of a link from an upload. A picture that only just fits can come and go, where it used to stay off.

**Left.** In 4 of those 160 calls the picture still stops for most of the upload. In two, the trains had read the link too low, and none can go while the queue stands. In the others, a second trial lowered the share.
`KnownIssue.AnUploadStopsNoPictureThatNeedsUnderHalfOfTheLink` is the expected failure.

**Other links.** This was compared together with [lost receipts](receipts-hold-video-back.md) and [two pauses](uplink-overread-after-a-pause.md), on a few calls of every scenario and seed 9911.
No share of timely frames or audio fell by more than 0.006. In 150 short calls of `cellular`, frames were 0.9225 and 0.9227. In 120 of `sudden-caps` they were 0.515 and 0.521, with 5 and 2 overbookings.
