# Audio under bursts: carry it, or resend it

## The problem
`bursts.toml` loses 15% in bursts of 60 ms. Only 0.959 of audio and 0.940 of frames were on time, against
targets of 0.985 and 0.96. A burst shows as loss only once it is over, and a resend then costs a round trip.

## The two sides
Both are in fce3845, under `kCarriesAudio`. 66fb382 removed the loser.

- **Resend, and a late second copy.** The previous packet rides with the next, and a second copy follows
  45 ms later where many listeners wait.
- **Carry.** Each packet rides again with those 1, 2, 4, 7 and 10 places later, until it is acknowledged.
  Only a hop that has seen bursts does so.

Both gained a third change. Bursts strike one direction at a time, so a receiver that has seen them
reports 40 ms of silence at once. The sender then takes all that should have arrived for lost, and its
resends are already on their way when the burst ends.

Seed 901, 12 calls of 300 s:

| | audio on time | frames on time | wire ratio |
| --- | --- | --- | --- |
| Resend and a late copy | 0.968 | 0.955 | 1.52 |
| The same, with silence reported | 0.982 | 0.976 | 1.58 |
| Carry, with silence reported (kept) | 0.988 | 0.974 | 1.69 |

## Why we chose
Only carrying reaches the audio target, and barely: fresh seeds gave 0.984 to 0.986. It costs a tenth of the stream's bytes, and nothing on a path without
bursts. We had expected it to be the larger gain, but reporting silence gave more, and is the only one of
the two that helps video. Carrying the last ten packets in each would cost twice as much; we did not build it.
