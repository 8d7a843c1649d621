# A relay that redundancy floods

[One controller](one-uplink.md) has since replaced the strain gauge and the budgets named here.

## The problem
Two calls in a million never converged. Each had one member without a NAT, on under 2 Mbit/s, and many
behind symmetric NATs whose feeds and log all passed through it. In one it sent each child 440
datagrams a second for 50 packets of audio, and 93% of them were lost. The log's messages fared no
better.

Overflow brought redundancy, and redundancy more overflow. The hops did not see a queue, for two
reasons: it was older than they were, and on a relayed path it delays both ways, which had been taken
for a longer route.

## The options
400 calls of 8 to 28, in which one link in thirteen has no NAT and 1.5 Mbit/s, and six are symmetric.
The last column is `loss-20.toml` with 40% loss, on 20 calls.

| no redundancy after a second of | a relayed queue counts | calls with an orphan | wire ratio | frames on time at 40% random loss |
| --- | --- | --- | --- | --- |
| never | yes | 13 | 4.75 | 0.986 |
| 35% loss | no | 11 | 4.49 | 0.773 |
| 35% loss | yes | 8 | 4.21 | 0.773 |
| 50% loss | no | 18 | 4.76 | 0.984 |
| **50% loss** | **yes** | 12 | 4.36 | 0.984 |

Half as many calls with neither rule had 12 with an orphan, and a wire ratio of 5.56. The lower
threshold takes heavy random loss for congestion, so we kept the higher.

## Tried without gain
- Stopping resends too, after 1.75 s: 4 calls of 200 against 5.
- Stopping redundancy while audio alone exceeds the pacer's rate: 5 against 4.

## One hop that took the whole uplink
A sweep of 600 random scenarios, across all that the file format accepts, showed a member with broken
audio for as long as the call lasted. Its 4 Mbit/s of video went through a phone, and 94% was dropped.
Resends filled the sender's pacer, and a full pacer excused the hop from having its video paused.

Now a hop that loses most datagrams for a second loses its video, if another hop is clear. That call's
gap fell from 1,150 to 156 ms. Frames on time, seed 61:

| paused after a second of | phones' downlinks at 500 kbit/s, 30 ms queues | the sender's own queue overflows | 50% random loss |
| --- | --- | --- | --- |
| never | 0.711 | 0.956 | 0.855 |
| 50% loss | 0.738 | 0.953 | 0.449 |
| 20 points above twice the loss on the way back | 0.733 | 0.923 | 0.855 |
| 50 points above it (chosen) | 0.733 | 0.956 | 0.855 |

An overflow at the sender falls hardest on the child served last, which a low threshold then blames.
Letting forwarders pass small datagrams on their control budget changed no average, and was dropped.

## Left as it is
A relay limits what it forwards by its claim, and the tree does not count that traffic against its
room. A call with a dozen symmetric members and one thin relay can still keep a newcomer out for 6 s.
