# Missing no word, and ending a freeze sooner

## The problem
The audio gap was near its floor, yet on `host-loss-wired` 15% of listeners missed some sound in any 6 s, and 23% when the host died.
Repair aimed at 400 ms from capture, while a player waits only 200 ms beyond the usual delay. At 10% loss a packet and its copy are both
lost once in a hundred. The resend went once, and a lost resend or a phone's round trip made it late.

Gaps are p50 / p99 in ms, with peers told nothing. A video p99 of a few hundred calls moves by 200 ms with one large call.

## The bound
The roofline's ideal tree on the same links gave these shares of listeners who miss sound, over 600 to 2,000 calls.

| on each hop | calm | the host dies | the calm gap's p50 |
| --- | --- | --- | --- |
| two copies, and nothing else | 96% | 96% | 54 |
| a sliding erasure code in place of the second copy | 1.9% | 3.4% | 61 |
| two copies, and resends that are repeated | 0.6% | 1.2% | 54 |
| the same, and each packet carries the one before | 0.02% | 0.08% | 49 |

We had meant to build the sliding code, since it costs no more bytes than the copy. The model showed that it lengthens the gap, as parity after
two losses advances nothing, and that insistent resends do better. For video it gained 2 ms at the median. So neither was built.

## Audio
Each packet gets the tries that its hop needs ([media.md](../docs/media.md#repair)). By itself, on 100 calls cut to 17 s (seed 8101), that took
missed sound from 10.0% to 0.5% when calm and from 22.6% to 5.5% at a death, and the wire ratio from 1.466 to 1.511.

What was left at a death was mostly a new speaker's first packets, which a whole call missed together. The upload to the backup counted no
listeners, a new upload waited a round trip for cursors, and a speaker behind a symmetric NAT closed its way to the backup as it claimed its standby.
With those mended, and with video's spares, the same calls had 1.8%.

**It broke thin links at first.** An upload counts the whole call as its listeners, so even slight loss bought it two spares, on two uploads.
In 36 small meetings on mostly thin lines, `talker_seen` fell from 0.972 to 0.881, because the speaker's video no longer fitted. In `meetings`,
video's p99 at a death went from 0.9 s to 4 s. We first blamed another change for that. With no such spares under 2.2 Mbit/s, those 36 calls have 0.973.
Their calm share of freezes is still 39%, against 28% in an earlier build.

## Video, each change alone
351 wired calls on seed 66301. Each row leaves one change out.

| | calm | the host dies | frozen s a peer-hour | wire ratio |
| --- | --- | --- | --- | --- |
| before any change | 203 / 389 | 238 / 737 | 256 | 1.488 |
| all changes, with a price of 32 on a freeze | 156 / 332 | 203 / 664 | 112 | 1.647 |
| no spare with each resend | 184 / 344 | 219 / 557 | 172 | 1.603 |
| the old price of 12 | 162 / 348 | 209 / 729 | 134 | 1.611 |
| no more parity for keyframes | 158 / 340 | 211 / 639 | 122 | 1.635 |
| a [dropped frame](bugs/dropped-frame-is-never-replayed.md) is not replayed | 156 / 328 | 205 / 688 | 113 | 1.647 |
| an upload waits for cursors, and for the swap | 156 / 332 | 205 / 877 | 115 | 1.647 |

We kept a price of 18, because 32 took `host-loss` to a wire ratio of 1.668. It took `loss-20` from 1.69 to 1.94, and halved its frozen time.

**Why a thin speaker made the tail.** We traced the frames of the worst calls, and found four causes.
1. The keyframe that ends the gap took 200 to 260 ms to upload. It was priced as a fresh frame behind a backlog, so it had little parity and waited
   for a resend. With parity, 300 cut calls of seed 8202 went from 209 / 590 to 195 / 442. The table's seed does not confirm that p99.
2. A hole at the new root was never filled.
3. A speaker with no path to the new root turned to it only after its own swap and a further round trip.
4. Survivors have too little uplink, so a phone or DSL line feeds two children, or a child while it speaks. Frames then stay just past the deadline for seconds.
   Repair cannot cure this one, and more parity deepens it.

## Clean links
A clean feed sat out 100 ms, in case of a Wi-Fi scan. To swap the feed early and move the root later would not help: the backup has something to
send only once it originates, and then it is a root by another name. So each member instead learns whether its feeds ever pause.

| by itself, on 50 to 60 calls | `handoff` at a death | `wifi-scans`: roots a call-hour |
| --- | --- | --- |
| always sit out 100 ms | 145 / 215 | 11 |
| 1.5 times the longest pause, which fades over 5 minutes | 92 / 164 | 21 |
| 1.3 times, over 2 minutes | 85 / 152 | 35 |
| 1.5 times, over a minute, but a pause of over 75 ms counts for 5 minutes (kept) | 82 / 152 | 25 |

On 200 calls of another seed, `wifi-scans` went from 30 to 37. The price is that a steady call's first pause of 50 ms at the root moves the root.
`bursts` does not show that, since its loss begins before any member is steady.

## Bursts: not solved
Nearly all needless changes of root come in the first two seconds of the bursts, and many are followed by a second. The backup now waits 450 ms if
several accusers have just lost a burst. In 40 calls cut to 30 s, that took the changes from 43 to 32. Whole calls went from 15.0 to 12.1 an hour on one
seed, and from 17.4 to 17.2 on another. Letting every member's own bursts delay its roll call gained nothing. The root's first burst is over 125 ms in
one call of eight, and cannot be told from a death. That alone is 1.5 changes a call-hour in `bursts`, or 3 where the root is given back.

## A phone's battery
- **Quiet microphones** are thinned by their own peer, as DTX would do. At the root it would have spared neither the sender nor the root, and
  would have left holes in the sequence numbers, for which players wait.
- **Thumbnails** that waited 15 ms for company, in place of 6, saved 5% of the datagrams in `meetings` and added 2 ms of delay. Only two fit in a datagram. We left it out.
- **An idle call's heartbeat** needed [a design of its own](idle-calls.md).
