# Getting the picture back

## The problem
After a host's death audio returned at a p99 of 753 ms, and video at 5,505 (host-loss, 320 calls).
A frame needs all frames back to its keyframe, and the speaker that takes over from a dead host
sends its first keyframe to that host. Printing each frame's delay at every peer showed the causes.

## What helped
| cause | change | video gap p50 / p90 / p99, ms |
| --- | --- | --- |
| | at the start | 753 / 1,228 / 5,505 |
| Replaying 600 ms to eight children took longer than the packets lived, and only then was a keyframe asked for. With a high claim, the replay overflowed the modem | The speaker makes a keyframe when a silent host is replaced, it overtakes the backlog, and claims are checked beforehand | 679 / 942 / 4,128 |
| A phone relaying for a speaker behind a symmetric NAT gave it only 40% of its uplink, less than one feed | 80% | 688 / 950 / 2,260 |

The host's election then got quicker, so the later rows start afresh (800 calls, 15 s):

| cause | change | gaps over 1.3 s | p99 |
| --- | --- | --- | --- |
| | at the start | 1.42% | 1,474 |
| A repair past its deadline got no priority and no parity, though every later frame waited for it | It is urgent until a keyframe passes it | 1.28% | 1,409 |
| | other changes, to the tree among them | 1.44% | 1,507 |
| A relayed upload had 20% loss and a round trip of 260 ms, so no time for a resend | It goes by the speaker's parent, and each hop repairs | 1.12% | 1,343 |

The last was the largest where it applies: on a mix with little fibre and more symmetric NATs, from
9.1% to 6.1%. With no symmetric NATs at all the p99 was already 1,179.

That left the p99 on either side of the 1,300 ms target, by seed. Most of the tail was whole calls
whose speaker was on a phone. Its uplink spent the second after an outage on frames that were already
too late, while the keyframe's own repairs queued among them.

| change (8,000 calls, seed 6606) | p99 | packets never delivered | kept |
| --- | --- | --- | --- |
| before | 1,278 | 0.5% | |
| Ask for a keyframe 100 ms sooner; or 150 ms later | 1,262; 1,294 | 0.5% | no |
| Drop late video once a keyframe has followed it | 1,163 | 1.3% | yes |

What is dropped could neither be played nor be needed for decoding. We had kept it for the sake of
`lost_media`, which for a death has no target. Before that, a keyframe at the end of a speaker's own
stall took another seed from 1,327 to 1,294.

## What did not
Protecting every keyframe as if no resend were possible took 49 ms off the median (1,400 calls, seed
77), but moved the p99 from 1,245 to 1,294: the tail is phones, whose uplinks the parity fills.

On 800 small calls with many phones, 1.64% of gaps were over 1.3 s. Starting a new upload with the old
one's loss gave 1.80%, and sending late video at half pace 1.62%. Keeping packets for 900 ms instead
of 700 cut the packets never delivered by a third, and left the gap alone.

## Newcomers
ffmpeg ignores keyframe requests, so a newcomer waited for its next regular one. Keeping video from
the last keyframe at every peer would triple a leaf's buffer, and a flag for deaf encoders needs a
first newcomer to suffer. So only the host and relays keep it, and play it only if a request goes
unanswered.

The first version skipped ahead when a new keyframe came. An outside recorder then found a fibre
newcomer that had taken eight children within 300 ms, all of whom lost the skipped packets. Now only
what is older than the newcomer is ever skipped.

## With a root that needs no election
Audio came back in a third of the time, but the video tail grew. In 24 of the 30 worst calls a speaker
was on a phone or DSL, often with a child too, and its upload and that child's feed took turns at a full
pacer. Host-loss cut to the host's death, video gap p99 in ms:

| | 320 calls, seed 31 | 480 calls, seed 32 | kept |
| --- | --- | --- | --- |
| before | 1,425 | 1,147 | |
| the upload goes before any feed's video or repair | 1,278 | 1,163 | yes |
| and a keyframe if the replay to a new root takes over 40 ms of the uplink | 1,229 | 1,130 | yes |
| and a keyframe after any replay | | 1,311 | no |

The gains are near the difference between seeds. What is left is a 3 Mbit/s uplink that carries one
stream twice at 10% loss, and relays that claim a standby with room only for their audio.
