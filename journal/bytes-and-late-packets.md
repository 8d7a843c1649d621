# Where the bytes go, and which packets are late

`real-calls` missed its targets for `wire_ratio`, `audio_on_time` and the picture's gap at a host's death. We first counted every byte by its kind and every late packet by its cause. All figures are simulated, with TURN in five regions.

## The bytes

These are 30 calls of seed 31871 at 87c52bc2, which sent 2,213 MB to deliver 1,340.

| kind | MB |
| --- | --- |
| Video down the tree, first transmissions | 1,265 |
| Video up to the root and the backup, first transmissions | 181 |
| Spare copies and parity of video | 235 |
| Resent video | 42 |
| Audio, of which 40 was delivered and 55 rode in later packets | 129 |
| Standbys' pulses | 26 |
| Headers and seals of four million datagrams, and all other control | 335 |

Video's redundancy was over five times what was resent. Most frames are those of tiles, and each was protected as well as the talker's. Two in five uploaded packets had a spare copy.

## The late packets

In 54 calls, most of the audio packets that missed 400 ms did arrive. Most of those came after a newer packet, so they were repairs and had not waited in a queue. Even before the first fault, calls on mobile networks had 0.7% of them.

Loss there comes in bursts of about 20 ms, and a packet's copy rode in the very next packet. A burst that takes one packet lasts for another 20 ms in over a third of the cases. A resend then needs a round trip that a deep tree does not have.

## The changes

**Tiles yield** to talkers, screens and pinned cameras. They wait behind those in each hop and among hops, and their redundancy is priced four times higher. A new root on a phone is saturated for over a second, with a fifth of its bytes going to control, and the talker's frames had waited behind every tile's replay and keyframe.

These are the same 54 calls, a quarter of them on mobile networks. Each row adds to the one above. So few calls cannot show a p99.

| change | wire ratio | audio on time | frozen s a peer-hour |
| --- | --- | --- | --- |
| None | 1.77 | 0.9899 | 579 |
| Tiles wait | 1.77 | 0.9915 | 509 |
| Their redundancy is priced eight times higher, and a hop forgets its loss at a cut | 1.69 | 0.9913 | 532 |

We kept a factor of four, since with eight the group that has 10% loss saw 3% fewer tiles.

**Audio's copies keep their distance** while loss is under 3%. One copy rides three packets later, and two ride one and four packets later. These are 20 calls on mobile networks without faults.

| change | audio on time | kept |
| --- | --- | --- |
| None | 0.9917 | |
| One copy on thin links too, if the uplink has room | 0.9919 | no |
| Copies two, or one and three, packets later | 0.9907 | no |
| Copies three, or one and four, packets later | 0.9941 | yes |

In another set of calls, the listeners who missed sound fell from 44% to 26%. On lines of 520 kbit/s with 2.5 s of queue, audio on time was about 0.01 lower, which we did not trace.

**A faded talker has room for its smallest picture.** On 400 kbit/s the allotment gave the picture its place, but the pacer let video use only what audio left of 70% of the link. The overflow had also passed for bursts, so each audio packet rode five times. In these 32 calls the talker's uplink fades for 6 s.

| change | talker seen | gap in the picture, median / p99 | kept |
| --- | --- | --- | --- |
| None | 0.38 | 3,646 / 9,702 | |
| A hop forgets its loss at a cut | 0.44 | 3,488 / 7,619 | no |
| One ride under bursts on a thin link | 0.41 | 3,614 / 9,702 | |
| Video may fill 90% | 0.57 | 2,524 / 9,557 | |
| The last two together | 0.58 | 2,414 / 5,372 | yes |
| Those, and forgetting | 0.57 | 2,333 / 7,098 | no |
| Those two, and the large size stops at once with its backlog | 0.57 | 2,430 / 7,147 | no |

## Together

Each pair is the same 200 calls, before and after. Seed 31871 had a trial build, with the factor of eight and two of the changes that were not kept. Nothing was tuned on 60921.

| | 31871 | 60921 | target |
| --- | --- | --- | --- |
| Video gap at a host's death, p99 | 1,409 to 934 | 2,359 to 1,229 | 800 |
| Audio gap at a fade, p99 | 918 to 737 | 2,064 to 1,098 | 900 |
| Audio on time | 0.9952 to 0.9962 | 0.9945 to 0.9951 | 0.995 |
| Wire ratio | 1.65 to 1.57 | 1.64 to 1.59 | 1.65 |
| Talker, kbit/s | 540 to 554 | 538 to 545 | |
| Tiles seen | 0.917 to 0.924 | 0.918 to 0.919 | |
| Listeners who missed sound at a host's death | 29% to 20% | 34% to 23% | |

A few calls decide each p99. The audio gap at a transfer went from 238 to 446 on the first seed, through one call whose new talker had a long way to the new root, and from 236 to 221 on the second. At a host's death the audio gap's p99 went from 360 to 377 in 100 calls of `host-loss`. In 80 calls of `host-loss-wired` it went from 156 to 182 on one seed, and from 221 to 203 on another.

**The picture's target is still missed.** The longest gaps are in calls of over 20 phones on mobile networks. The upload and three hops take nearly all of the 400 ms there, so any queue at the new root makes frames late, and a new talker's picture must also wait for a keyframe.

## The quicker keyframes cost the talker nothing

A few calls had suggested that a06e8118 took 8% from `talker_kbps` in `no-fibre`, and 13% in crowds. Four calls of 25 can differ by a quarter between variants that send as many keyframes, so we ran more, with the earlier spacing and with the present one.

| calls | keyframes that were asked for and made | talker, kbit/s |
| --- | --- | --- |
| `no-fibre`, 30 calls of 12 and 14 of 25 | 401 to 393 | 1,165 to 1,181, and 287 to 277 |
| `top-of-the-hour`, 8 calls of 60 | 2,651 to 2,836 | 319 to 367 |

Quick answers for the smallest size alone gave 1,171 and 261, and capping the keyframes' part of a size's price gave 1,143 and 287. We changed nothing.

## A phone's data

**Sound alone** takes 61 to 62 MB an hour in `real-calls`, which has four faults in 29 s. The feed is 27 MB an hour. Another 18 are some twenty kinds of control message, none of which takes over 3, and which are two of every three datagrams. We did not break down the rest, which includes the connections' own headers and handshakes, and the time that such a phone spends as a relay or backup. Gathering sound for 100 ms in place of 50 took the median from 67 to 66 and made more audio late, so it was not kept.

**Under the saver** the talker is seen for 0.945 to 0.979 of the time. Half of the missed seconds are in the fade, where the root itself has no picture. A quarter follow the host's death. Nearly half of all are on mobile networks.

## Thin talkers with deep queues

In the traces, a talker behind a bucket has 2.5 s of queue before any feedback shows it, and draining that takes 3 s. Any further mishap then passes 6 s. Keeping it silent for 2.5 s in place of 1.5 left 29 of 240 calls with an orphan, against 30.
