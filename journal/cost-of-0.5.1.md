# What the fixes of 0.5.1 cost

    build/lanternhall sim scenarios/host-loss.toml --untold --seed 771203 --scale 0.01

That is 400 calls, run in turn three times for each commit on 32 AMD EPYC cores. Pairs are the median and p99 in ms.

| | a5fcafb5 | 9f1d35d9 |
| --- | --- | --- |
| delay | 73 / 240 | 73 / 238 |
| acknowledgement | 135 / 500 | 135 / 455 |
| join | 463 / 999 | 467 / 1,008 |
| violations | 0 | 0 |
| CPU s of each run | 579, 562, 496 | 598, 589, 486 |

The gaps at the host's death were not recorded. Each fix's cost in availability is in its own file, and the largest is in [pledges](pledges.md).
