# Repairing loss: resends alone, or resends plus parity

## The problem
A frame of four packets loses one on 59% of hops at 20% loss. A path has three or four hops, a
resend costs a round trip of 40 to 180 ms, and a frame is worth nothing after 400 ms. The budget was
99% of frames on time for at most 1.7 bytes on the wire for each one delivered. Headers and reports
take 1.11 of that, and replacing the lost fifth brings it to 1.39.

## The two sides
Both were built on one sender, which knows for each frame how many resends could still arrive.

- **Resends alone** (15bdfb6): nothing is sent ahead of a loss. A resend is doubled when time is
  short, which is the strongest form that we could think of.
- **Resends plus parity** (2d6334d, kept): Reed-Solomon rows, as many as minimise expected bytes plus
  a price on a late frame. Audio repeats the previous packet.

Seed 9001, 120 calls, 30 s (40 s for the evening). Frames on time, and the wire ratio:

| links | resends alone | plus parity |
| --- | --- | --- |
| evening | 0.9988, 1.11 | 0.9988, 1.11 |
| 10% loss | 0.9991, 1.26 | 0.9999, 1.29 |
| 15% | 0.9974, 1.36 | 0.9998, 1.39 |
| 20% | 0.9943, 1.50 | 0.9997, 1.51 |
| 30% | 0.9765, 1.83 | 0.9946, 1.81 |
| 20%, nobody on fibre | 0.9667, 1.59 | 0.9908, 1.60 |
| 10%, regions 120 to 220 ms apart | 0.9054, 1.31 | 0.9972, 1.50 |
| 20% in bursts of 50 ms | 0.9055, 1.46 | 0.9146, 1.49 |
| 20% in bursts of 200 ms | 0.7772, 1.41 | 0.7753, 1.43 |

After a host's death (400 calls) the video gap's p99 was 3,047 ms against 1,376.

We had expected parity to be needed to reach the target, and to eat most of the budget. Neither was
so. Resends alone meet it, and parity is nearly free, because a row sent early replaces the doubled
resends sent late. Parity stays for what lies beyond the target: long paths and deep trees. Its cost
is one library, 190 lines, and about 1% of the simulator's time.

## Redundancy can cause the lateness
With nobody on fibre, at 20% loss, only 0.92 of frames were on time (60 calls, seed 14). A cable
host with six children needed 10.4 Mbit/s and sent 15.3. Parity was cut off only once the pacer was
120 ms behind, so the backlog settled there, and late frames asked for keyframes, which were 6% of
all frames. Pricing datagrams by how full the uplink is, and spacing out a run of keyframes, gave
0.97. The rest, to 0.995, came with a change that corrected the call's bitrate, which had been
measured high while everyone was joining.

## Bursts
In the link model a burst takes everything that a peer sends, so parity dies with its frame.
Seed 14, 120 calls, 20% loss in bursts of 50 ms:

| try | on time | wire ratio |
| --- | --- | --- |
| parity and copies back to back | 0.916 | 1.48 |
| in the last two rounds, repeat a resend 35 ms later instead | 0.924 | 1.51 |
| repeat every resend | 0.924 | 1.57 |
| that, and repeat everything 60 ms later on hops with three or more listeners | 0.936 | 1.63 |
| kept: the second and the fourth, both after 45 ms | 0.932 | 1.58 |

None comes near 0.99. A hop that loses a frame pays the rest of the burst and a round trip, the
report and the resend are each lost one time in five, and a tenth of frames meet two such hops. By
calculation, three hops with 300 ms to spare allow 0.997 given unlimited copies; with bursts of
200 ms they allow 0.85, whatever is sent.
