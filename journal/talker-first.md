# The talker first, and the tail among phones

**None of these changes is in the product.** Those marked as kept were [taken back](changes-taken-back.md) once they met the other tests. Only the standby's margin is in the history, as 80b1171c.

## The problem

In `all-phones`, calls of 60 saw their talker in 85% of seconds, and the audio gap at the host's death had a p99 of 600 to 2,000 ms.
We counted what each root sent, and traced the worst gaps. There were two causes of those.

- **In small calls, the backup sat out bursts.** A phone loses a burst of about 50 ms every few seconds, and [the wait for bursts](stalls-and-turns.md) took each for the onset of worse.
  That wait decided 7 of 26 takeovers, and added up to 230 ms to them. Now a member whose feed is not lossy reports only what bursts took beyond their usual share.
- **In large calls, a subtree sank.** A child of the root with two levels below it stood by at a leaf, since the map found that just in time. Replays then slowed every hop, and
  the subtree's audio was late until its members had climbed out. A standby that deepens the tree now needs 120 ms to spare, where it needed 30.

The sparser pulses had been suspected too, and no trace pointed to them.

## Each change

Rows of one group are the same calls of 60. With so few, the talker's share moves by 0.03 for no reason, and the p99 at a death by a factor of three. All rows have the shorter wait for bursts, whose gain alone was not measured.

| group | variant | talker seen | tiles | p99 at a transfer, a death | kept |
| --- | --- | --- | --- | --- | --- |
| 4 calls | Before | 0.830 | 0.38 | 737, 1,409 | |
| | Routine control waits behind video once it has had its share | 0.898 | 0.45 | 324, 532 | yes |
| | Every talker's smallest size goes ahead of other video | 0.884 | 0.37 | 215, 1,180 | in part |
| | Repeats of an event to everyone go as bulk, and unwatched cameras are not told the room | 0.880 | 0.41 | 762, 926 | yes |
| | A: all three | 0.907 | 0.38 | 215, 512 | |
| | B: A, for the lowest layer only | 0.920 | 0.44 | 199, 1,098 | yes |
| | B, and a feed's audio is budgeted twice, for its copies | 0.891 | 0.33 | 199, 623 | no |
| 8 calls | B | 0.877 | 0.43 | 274, 1,982 | |
| | C: B, and the standby's margin | 0.878 | 0.42 | 274, 672 | yes |
| | D: C, for the first talker only | 0.908 | 0.43 | 283, 467 | yes |
| | D, and a phone uploads no large size that only the root sees | 0.910 | 0.43 | 279, 1,753 | no |

A new host had spent 900 kbit/s of its 3,000 on telling 59 members five times over of the transfer.

## What bounds the rest

The host dies at the start of a measured second. The takeover, the news of it and the talker's next frames took so long that in each of nine traced calls, under a quarter of the
members saw ten timely frames in that second. If that second is lost, 96% is the most. This is an observation, and no proof. The root is also full: with six children it sends about 1,000 kbit/s of audio,
800 of the talker's lowest layer and 600 of control.

Without fibre, the figures follow the founder's uplink more than any of these changes. Eight calls of 25 saw 96.6% to 98.8% of their tiles across the variants, and four calls of 60 had
a talker of 237 kbit/s before and 248 after, at a delay whose p99 was 360 and 369. Putting a medium talker after 16 tiles in place of 21 gave 399 kbit/s and 79% of the tiles. Twice the ration of moves changed nothing.

## What failed: remembering an overflow

[A parent under a sudden cap](bugs/children-stay-under-a-cap-on-every-uplink.md) often overflows too briefly for a trial, and goes on taking children. So we capped its budget for 5 s at what got through, after
two reviews with unusual loss, a queue of 8 ms and under a third of the known rate. Cells are `overbooked` in 200 calls with every uplink capped.

| variant | seed 33 | seed 34 |
| --- | --- | --- |
| Before | 17 | 20 |
| At any rate, and with a trial that follows a falling rate | 6 | 2 |
| As described | | 4 |

Capping only the room for children gained nothing, since surplus children keep their video. But the cap also took hold under bursts of loss: in 20 calls of `host-loss-bursts`, video's p99 at a death rose from
1,400 to 5,600 ms. Neither ignoring links with 10% loss on the way back nor asking for the queue in the same review helped. Bursts are far commoner than such caps, so it was not kept.
The next thing to try is to exempt a speaker's own upload, and to lift the cap when loss goes on below it.

## What failed: a lower pace only while a queue stands

For [a talker whose audio floods its uplink](bugs/talker-floods-its-own-uplink.md), we let the pace fall below 300 kbit/s only while receipts showed a queue of 100 ms, so that it would return at once after a dip.
In 40 calls with half of the members on 150 kbit/s, `orphaned` fell from 57 to between 39 and 58. In the traced call, the trial had acquitted the talker, so the rule never applied.
At the lowest pace one call kept two roots for over 4 s. It was not kept.
