# Comparing with etcd, SRT and RIST

Method and current figures are in [performance.md](../docs/performance.md).

## Failover beside etcd
The aim was half the median of etcd's best setting, with a tenth of the needless elections of its
calmest, at 20% loss. Each row is three runs of 24 kills, but the first.

| commit | Lanternhall p50, ms | etcd's best p50, ms | needless elections, ours and etcd's calmest |
| --- | --- | --- | --- |
| d5a8924, two kills on a shared machine | 456 | 835 | 0 and 1 |
| 709df51, which waits at least 300 ms for a silent host | 471, 472, 472 | 1,187, 1,240, 1,215 | 0 and 4 in 24 minutes |
| 6c1ab50, which waits at least 150 ms | 331, 320, 334 | 956, 1,349, 1,454 | 0 and 11 in 24 minutes |

The first row read as a miss, and was noise: etcd's median moves by hundreds of ms between runs even
with 24 kills, and taking the best of four settings favours it further. Ours barely moves. Against
the 956 ms run, the longer wait would have passed by 6 ms; the shorter one has a real margin. We
feared that it would cost needless elections, and saw none. With only 24 calm minutes, that shows a
rate under about one in eight minutes; the simulator's loss scenario measures it properly.

Later, elections waited about a second on purpose, since media no longer waited for them. Writes still
did, and the median rose from 320–325 ms at 4add188 to a near tie with etcd. It is now back under the
target. Each row below is three runs of `make bench-etcd ARGS="--trials 12 --parallel 30"`, and the last
two took turns on one idle machine.

| commit | Lanternhall p50, ms | its worst | etcd's best p50, ms | needless elections in 12 minutes, ours and etcd's calmest | half of etcd's best |
| --- | --- | --- | --- | --- | --- |
| 35047ba | 987–989 | 1,113 | 1,027–1,610 (tuned, pre-vote) | 0 and 6 | missed in every run |
| fedd233 | 988, 987, 979 | 1,086 | 1,555, 1,282, 896 | 0 and 6 | missed in every run |
| f1d5602 | 286, 287, 286 | 370 | 865, 1,124, 1,093 | 0 and 4 | met in every run |

Both sides get the same client: a write every 25 ms, never waiting for the last. For etcd each write
has its own connection, since one stuck write would otherwise hold up the probe and be counted as
failover time.

## Three hops beside SRT and RIST
The aim was half the late packets of the best tuned rival, with fewer bytes and a third of the median
delay. The first run met all three (0.00% late, 1.39 wire bytes for each of payload, 62 ms).

The median is the easy one. The rivals must split 400 ms into three fixed buffers, so each hop has
about 100 ms for its repairs. Ours forwards at once, so a packet spends the whole allowance on
whichever hop loses it. The price is that packets arrive out of order, and a player that wants 99%
of them must still wait 287 ms.

## Beside our own simulator
With 30 real calls, 12 of 13 figures agreed within 11%, but the p99 gap at a relay kill was 21%, 22%
and 4% higher on processes (262, 271 and 225 ms against about 220). Neither was wrong. A relay has two
or three peers below it, so 30 calls give about 80 samples, and their p99 is the worst one. The
simulator itself, cut to 30 calls, gave 196 to 259 ms over 20 seeds. With 150 real calls the figure
was 228 ms, and the benchmark now takes 120.
