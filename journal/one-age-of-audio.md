# One age of audio

## The problem

Members had no timely audio for 6 s and went on saying `connected`. In calls 156, 193 and 247 of `search --pages --seed 940217`, and in `large:2` of `real-calls` on seed 31873, we printed each member's estimate beside the true age. There were four causes.

| cause | example |
| --- | --- |
| The estimate was right, but speech under a second old counted only behind a queue at the parent or the root | A member five hops down knew of 600 ms. A child of the root knew of 500 ms on the speaker's way up |
| Time without a feed passed for a pause in the talk, so the 5 s began anew with the first late packet | A newcomer went from `disconnected` to `connected` on audio that was 670 ms old |
| There were two ages. The choice of a parent used the packet's own, which held only half of a queue. The state used the sum of two legs, which left out every wait at a member | The legs gave 474 ms where the truth was 500 to 590 |
| A link that is first measured behind a queue takes half of that queue for the way back | 317 ms where the truth was 620 |

## The age

| option | verdict |
| --- | --- |
| The larger of the two ages | A queue on a talker's downlink made every listener say `disconnected`, since the packet's age held half of it |
| The receiver takes a queue on the way back out of the stated age | The sender's and the receiver's round trips disagree, and the stated age ends at a second |
| **The sender states the age at departure, and the receiver adds the trip** | Chosen. The separate time to the root has left the wire |

The first form always trusted the delay that is measured one way. With clocks that drift by 4,000 ppm, six hops then turned 380 ms into over 400, and ten members raised a false alarm (552902:2644). That measure now counts only as far as the round trip bears it out, and only where it differs from half a round trip by a standing queue. So on links without a queue, ages are what they were.

## When late is too late

The old rule asked for proof of a queue. The new one asks for proof of distance: audio over 400 ms old is too late, unless the map shows that even the shallowest tree would need 320 ms. A member on a satellite link therefore plays later and stays `connected`, and one that sits too deep says so until it has climbed.

Our first guess was to carry a flag for "a queue stands somewhere above" down the tree. Two of the three traced kinds had no queue at all.

## Results

In the four calls above, call 156 alone had 55 violations, many of them silent. Afterwards one member of all four calls was silent. The calls themselves play differently after any change, so the stories in `saying_so_test.cpp` are the evidence for the rule.

In 200 searched calls of seed 5, members said `disconnected` 125 times both before and after. In `real-calls`, `homes`, `bursts`, `thin-far` and `sudden-caps` they said it never, before and after.

## What is left

The fourth cause remains. One end of a new link cannot tell a queue that stood before its first datagram from distance.
