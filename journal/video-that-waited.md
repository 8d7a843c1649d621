# Video that waited for nothing

**None of these changes is in the product.** Those marked as kept were [taken back](changes-taken-back.md) once they met the other tests.

## The problem
In `meetings`, video's p99 at a death had risen from 655 to 860 ms, and calm wired calls had freezes of 400 ms on one short hop.
A temporary probe printed when each listener's longest gap began, and the age and speaker of the frame that ended it. We then traced
the worst calls' datagrams. Many of those gaps were no repair at all. The frames were there, and something held them.

Gaps are p50 / p90 / p99 in ms, on seed 77, with peers told nothing. One large call moves a p99 by 100 ms, so "tail" is the mean of the worst 5%.

## Receipts
A sender holds its video back when no receipt has come for 250 to 330 ms, since the link may have dipped to nothing. Two things set that off on healthy links.

- **Receipts that were overtaken were ignored.** A member with a camera puts its receipt on a frame's first datagram, and jitter usually lets
  another pass it. One clean hop stood still for 800 ms. A receipt now counts unless a later receipt has come.
- **At 10% loss, three in a row are lost every two minutes.** A lossy path now gets one every 40 ms in place of 90, on datagrams that go anyway.

These are 500 calls of `host-loss-wired`, cut to 19 s. The last four rows each add one change to the second.

| | calm video | tail | audio at the death | tail | missed sound, calm | wire ratio |
| --- | --- | --- | --- | --- | --- | --- |
| before | 161 / 244 / 343 | 316 | 89 / 131 / 202 | 192 | 0.96% | 1.596 |
| receipts (kept) | 158 / 237 / 316 | 296 | 89 / 127 / 186 | 171 | 0.81% | 1.600 |
| a new root sends its pulses to orphans twice (kept) | 159 / 236 / 318 | 299 | 87 / 123 / 188 | 168 | 0.74% | 1.601 |
| children accuse the root a quarter sooner | 160 / 237 / 327 | 302 | 89 / 131 / 186 | 171 | 1.14% | 1.602 |
| audio is copied on a busy uplink too | 161 / 234 / 327 | 302 | 90 / 128 / 196 | 171 | 0.93% | 1.601 |
| a price of 26 on a freeze, for 18 | 157 / 234 / 330 | 302 | 90 / 132 / 209 | 194 | 1.18% | 1.613 |

The rows that gained nothing show the noise: 10 ms in calm video's p99, 20 in audio's tail, and 0.2 points of missed sound.

## Layered video at a death
These are 340 of the two smallest kinds of call in `meetings`, with the death at 3 s and the end at 8.

| | video | tail | frozen s a peer-hour |
| --- | --- | --- | --- |
| before | 265 / 418 / 717 | 642 | 196 |
| receipts alone | 257 / 401 / 707 | 655 | 180 |
| receipts, and all four changes below | 205 / 324 / 665 | 557 | 131 |
| without 1 | 255 / 376 / 662 | 617 | 175 |
| without 2 | 206 / 347 / 703 | 614 | 140 |
| without 3 | 205 / 324 / 588 | 557 | 130 |
| without 4 | 205 / 324 / 665 | 557 | 132 |

1. **A speaker that doubts the root also sends the backup its last frames** (kept). Layered video had turned without them. Cursors name no holes
   in a droppable lane, and few in any lane when they are short of room, so the player sat out the hole or asked for a keyframe.
2. **A keyframe waits only for a hole that could still be shown** (kept). It had waited until it was itself 280 ms old, however old the hole.
3. A new root asks a talker at once for a keyframe of a size that it does not have yet. One traced call had waited 600 ms for that, but the sum shows no gain.
4. A sender keeps the sizes that the old root had ordered, if the new one orders none. It gained nothing.

Letting small keyframes come 200 ms apart, in place of 500, took the tail from 557 to 518. We left it out, since it has not been tried on thin uplinks.

In 52 classes and hearings the gap went from 331 / 598 / 947 to 291 / 517 / 1,811. That p99 is mostly three calls whose talker has an uplink of 420 kbit/s,
with gaps that began 0.5 to 4 s after the death. We have not shown whether that is chance.

In two runs of 13 calls of `all-phones`, the kept changes took audio's p99 at a death from 532 to 1,130 and from 549 to 786. We suspected the
backlogs of sixty thumbnails, so the first change now leaves out a camera that sends only its smallest size. The figures above are from before that.

## Where audio's gap goes
On wired links the backup takes over 65 ms after the death at the median, and 143 at p99. It has by then waited 45 to 50 ms since the root's last
datagram. That is four missed in a row, and fewer are too common at 10% loss. In about half of the takeovers the last thing to come is a child's accusation, which
needs two missed datagrams and a trip. The rest of the gap is the trip from the backup. The median is 8 ms above the ideal tree's, and the p99 44 ms.
So the target of 165 is not beyond the links, but we found no one cause. The slowest calls were of these kinds:

- Scattered loss passed for the onset of bursts, and the backup waited 100 to 330 ms.
- A root on cable had no room for copies, so its feed was not brisk, which costs about 25 ms.
- A phone behind a symmetric NAT, among members behind cone NATs, asked nobody for over 2 s.

In `meetings`, a quarter of the backups still allow for a Wi-Fi scan, and wait up to 125 ms. On `handoff`, 80 calls had 83 / 108 / 136 before any of this, when the host's
death was the only event.

## Not solved
- **Bursts.** The receipts changed little. In 300 cut calls of `host-loss-bursts`, video went from 844 / 1,174 / 1,875 to 848 / 1,239 / 1,675. The backup waits 560 ms there, to
  keep the changes of root down, so the two targets pull against each other. In the first 30 s of 120 calls of `bursts`, the root changed 62 times before and 57 after.
- **A needless takeover that nobody follows** lasts 600 ms, until the old root raises its epoch. If the backup is a talker, its picture stopped for the whole call, [which is mended](bugs/needless-root-stops-its-own-picture.md).
