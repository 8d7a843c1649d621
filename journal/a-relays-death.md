# The tail of a relay's death

## The problem

In `real-calls` with TURN in five regions, a relay's death had a p99 of 299 to 315 ms, against a target of 300. To get more samples for the same CPU time, we cut the scenario to two deaths of a relay, 1 s and 3.5 s after a warm-up of 13 s, and left out all but one of its large calls. The second death falls into the repair of the first, so this is harsher than the original.

We printed each claim of a standby with the child's silence limit, its round trip to the standby, and the age of the last pulse that had carried audio. Nearly every child claims 55 ms after its parent's last datagram, so our guess that detection was slow was wrong for most. A child whose pulses carry audio then hears within 130 ms. The slow children were of three kinds.

| cause | what it cost |
| --- | --- |
| The standby sent no audio, because it kept pulses to half of the uplink that its children leave free. Layered pictures leave none | The claim's round trip, which is 150 to 210 ms through TURN |
| One ordinary burst had raised the silence limit from 80 ms to as much as 240 | That difference |
| The child was changing its standby, which ends the old lease before the new one is granted. It did so whenever another member had room for whole pictures, and even while its parent was already silent | A search without a standby, for about 350 ms |

## Each change

These are 78 calls of seed 7, with about 200 listeners for each death. Each row adds to the one above. A p99 of so few rests on one or two calls.

| change | first death, median / p99 | second death | `wire_ratio` | changes of parent an hour |
| --- | --- | --- | --- | --- |
| None | 123 / 418 | 126 / 324 | 1.626 | 372 |
| Pulses get 8% of an uplink whose pictures can be thinned | 118 / 299 | 111 / 459 | 1.632 | 374 |
| A calm child waits at most 100 ms for a relay | 115 / 270 | 110 / 373 | 1.632 | 364 |
| A standby is kept unless another is clearly better, and while the parent is silent | 121 / 260 | 111 / 295 | 1.636 | 385 |

On 155 calls of seed 8, which we had not looked at, the two deaths went from 137 / 393 and 131 / 360 to 126 / 299 and 121 / 283. The talker's rate went from 590 to 619 kbit/s, and `wire_ratio` from 1.634 to 1.619.

The whole of `real-calls` then had 110 / 291 in 200 calls of seed 60211, and 115 / 295 with one TURN server in 100 calls of seed 60212.

The shorter wait first applied whenever the limit was under 250 ms. In 20 calls of `host-loss-bursts`, that raised the changes of parent from 149 to 179 an hour. It now ends with the third burst in 30 s, which gave 169, on a later commit. The figures of seeds 7 and 8 are of the first form.

In 33 calls of `host-loss` and 30 of `host-loss-wired`, no figure moved by over 3%.

## What is left

A member below the dead relay's child waits for that child, and then for a path that may be a hop longer. A change of standby still leaves a gap of one round trip. Holding two leases would close it, but was not built.
