# Waking a phone less often

## The problem
A leaf in a call where nobody sends woke as often as one that hears speech. An earlier count gave 61 times a second, but that leaf had
no standby. With one, as most leaves have, `make bench-wake-ups` gave 97: 40 heartbeats, 50 pulses, and timers.

| wake-ups a second, in a call of ten | before | with idle calls |
| --- | --- | --- |
| nobody sends | 97 | 15 |
| eight quiet microphones, which their own peers already thin | 110 | 30 |
| one talker | 109 | 111 |

## Idle calls
The root decides, and says so in each feed's header. Slowing the heartbeat was the small part, since much else counted on it.

- **The beacon slows too.** Members compare beacons to learn who is ahead. Had the count gone on at 20 ms, two healthy siblings would differ by six,
  which looks like a rescue or a lag worth easing.
- **The flag goes ahead of the slowing**, by half a second, so the loss of the first slow datagram raises no alarm. A lossy hop never slows.
- **A peer's timers wait for the beacon**, and a relay passes it on at once. Otherwise ten ticks and four reviews a second would have used up the target of 20.
- **Idle time does not make a feed steady**, since it shows nothing of a link's pauses.
- **An event ends it**, so a busy chat has its usual failover.

The price is that a death in an idle call is found 375 ms later. Someone who begins to speak just then is heard that much later, and what is by then over 400 ms old is lost.
At first all of it was: a child with no cursors passed for a newcomer, who is replayed nothing. Its parent now goes by whether it has ever had a root.
Members whom the host keeps up to date as its successors still get ten heartbeats a second from the log.

## Fewer pulses
We considered no pulses at all, with the claim itself as the test of the child's link. A phone's own burst would then end in a race between
its parent and its standby. We estimated ten needless swaps a peer-hour, and did not build it. Fewer pulses were measured, on seed 7711:

| a bare pulse every | `handoff`, host dies, 400 calls | `host-loss-wired`, 1,000 calls: audio; video | `wifi-scans`: roots a call-hour |
| --- | --- | --- | --- |
| 20 ms | 86 / 176 | 90 / 178; 207 / 639 | 35 |
| 40 ms | 85 / 164 | 91 / 193; 209 / 729 | 34 |
| 40 ms, and 60 for the root's children | 84 / 154 | | |

So clean paths have the last row, and lossy ones the first. That is 25 to 33 fewer datagrams a second for each member.

## A page that watches nine
Its 2.6 Mbit/s need at least 270 datagrams a second, and it got about 400. At 200 microseconds each, perfect packing would save under
3 points of a core, where 5 are wanted. Fewer pulses should give a quarter of that, which we did not measure.
[Longer waits for thumbnails](missed-sound.md#a-phones-battery) gave 5% of the datagrams. The rest has to come from decoding and drawing.
