# A thin root while the tree changes

## The problem

In `all-phones` the talker was seen in 97%, 91% and 78% of seconds in calls of 12, 25 and 60. Listing the seconds showed that almost none was lost while the call was calm.
Nearly everyone lost the one or two after a change of root. So we counted what the two roots sent then, by kind of message, in kbit/s of an uplink of 3,000.

| what | how much | why |
| --- | --- | --- |
| Maps | 1,000 to 2,000 | The old root told every sender of the successor, with the whole map, every 25 ms. No video left it for half a second |
| Others' cameras | up to 840 | Every camera started at a change of root, watched or not, and the root passed each on to the other root |
| The talker's upload | 2,700 of its own 3,000 | The successor, still a leaf, ordered the largest size for its own view, and that went twice |
| Audio | 650 to 1,100 | At 2% loss in bursts, each feed carries each packet about four times |
| Lineups, reports to senders, events, proclamations | 600 to 1,100 at 60 | |

At a death, the root's orphans chose seats with video below the backup's leaves. That put whole subtrees five deep, where audio is too late, and they all climbed at once.

## Each change

Cells are the share of seconds in which the talker is seen at 12, 25 and 60, and the audio gap's p99 in ms. Rows of one group are the same calls. Each group has only two to eight calls of 60,
so that column moves by 0.03 and the p99 at a death by a factor of three for no reason.

| group | variant | talker seen | transfer, death | kept |
| --- | --- | --- | --- | --- |
| 59 calls | Before | 0.966, 0.904, 0.772 | 291, 1,884 | |
| | A: unwatched cameras stay off, and thumbnails go twice from their senders | 0.983, 0.934, 0.806 | 274, 1,573 | yes |
| | A without the first; without the second | 0.928, 0.790; 0.922, 0.822 | | |
| | A, and orphans go where their subtrees hear in time | 0.978, 0.943, 0.862 | 573, 512 | for relays of layered video |
| | A, and the backup keeps its slots free | 0.984, 0.924, 0.827 | 270, 827 | no |
| | A, and late leaves choose their seats by lot | 0.979, 0.930, 0.815 | 240, 524 | no |
| 19 calls | B: those that were kept | 0.985, 0.921, 0.850 | 225, 377 | |
| | C: B, with maps held to about a tenth of the uplink, and the talker's size to what goes twice | 0.993, 0.960, 0.888 | 225, 680 | yes |
| 78 calls | Before | 0.970, 0.913, 0.778 | 500, 1,311 | |
| | C | 0.990, 0.962, 0.853 | 262, 836 | |
| | C, and 400 kbit/s left idle while the tree changes | 0.997, 0.981, 0.851 | 258, 614 | on uplinks of up to about 3.4 Mbit/s |
| | C, and routine control waits behind video once it has had its share | 0.991, 0.971, 0.873 | 365, 860 | no |
| | C, and a changed lineup waits 100 ms while the last is under way | 0.990, 0.964, 0.840 | 266, 1,540 | no |
| | C, and fewer copies of audio on a full uplink | 0.997, 0.980, 0.900 | 240, 639 | no |
| | C with those last three, and fewer reports to senders | 0.994, 0.989, 0.933 | 252, 557 | no |

The first group also had small changes to standbys and transfers, which gained nothing and were dropped.

The idle 400 kbit/s cost tiles: 91%, 74% and 38% are seen, against 96%, 81% and 42% under C and 93%, 77% and 39% before. The scenario changes its root twice in 24 s, and the talker comes before tiles.
The last row comes nearest to the target of 95% at 60, but 68% of listeners then miss sound at a transfer, against 50%, and audio comes before the talker.
The rule for routine control gained 0.02 to 0.05 at 60 on each of five seeds. It changes the pacer of every call, and has not been run on the other scenarios. It is the first thing to try next.

**A reserve that follows loss** was tried only together with three other changes, at 60 kbit/s for each per cent. In `gallery`'s thin group, frozen seconds a peer-hour fell from 509 to 463, but the talker
fell from 322 to 275 kbit/s, and in `no-fibre` from 272 to 227. C alone had taken them from 589 to 509, so it was not kept.

**A wrong guess.** The first limit on maps let one go whenever bulk could. Bulk has an assured share that maps are not charged to, so it limited nothing, and we nearly took the maps for harmless.

## The talker before the last tiles

Without fibre, a call of 60 showed 94% of its tiles and a talker of 170 kbit/s. Cells are the talker's kbit/s and tiles seen.

| a medium talker goes before | 25 | 60 |
| --- | --- | --- |
| No tile (29 calls) | 275, 98% | 150, 96% |
| All tiles after the first 12 | 445, 90% | 436, 80% |
| After the first 18 | 442, 90% | 379, 82% |
| No tile (36 other calls) | 272, 98% | 170, 94% |
| **After the first 21, in a view that leaves cameras out anyway** | 272, 98% | 243, 89% |

The delay's p99 is then 344 ms. Changes of parent in `no-fibre` ranged from 6 to 28 a peer-hour among seeds and variants, before and after alike. Fifty seconds into 13 calls they were 12.

## On a fresh seed

With all that was kept, on seed 9301:

| | 12 | 25 | 60 | target |
| --- | --- | --- | --- | --- |
| `all-phones`, 47 calls: talker seen | 99.5% | 98.2% | **85.9%** | 98%, 97%, 95% |
| `no-fibre`, 22 calls: talker's kbit/s | 1,121 | 318 | **138** | 900, 300, 200 |
| The same: tiles | 100% | **96%** | 91% | 100%, 98%, 80% |

Among phones the audio gap's p99 was 252 ms at a transfer, and **729** at a death, against 300 and 600. The three calls of 60 without fibre did not repeat the 243 and 256 kbit/s
that two runs on the earlier seed gave, so that gain is uncertain.
