# What the fixes of 0.5.1 cost

    build/lanternhall sim scenarios/host-loss.toml --untold --seed 482911 --scale 0.01

That is 400 calls, run in turn three times for each commit on 32 AMD EPYC cores. Pairs are the median and p99 in ms.

| | a5fcafb5 | e238fdc1 |
| --- | --- | --- |
| audio gap at the host's death | 95 / 532 | 97 / 532 |
| video gap, p99 | 713 | 680 |
| listeners who missed sound | 10.4% | 10.5% |
| time without a host | 406 / 844 | 406 / 950 |
| members with no host after 6 s | 0.36% | 0 |
| delay | 74 / 244 | 75 / 242 |
| acknowledgement | 133 / 393 | 137 / 360 |
| join | 467 / 1,008 | 467 / 1,016 |
| wire ratio | 1.63 | 1.64 |
| violations | 0 | 0 |
| CPU s of each run | 610, 596, 593 | 597, 623, 605 |

Later, on seed 913377, with 2,000 calls of `handoff.toml` (`--scale 0.05`) besides:

| | a5fcafb5 | 21eea636 |
| --- | --- | --- |
| audio gap at the host's death | 96 / 557 | 98 / 471 |
| time without a host | 414 / 754 | 414 / 852 |
| audio gap at a relay's death | 87 / 582 | 89 / 631 |
| listeners who missed sound at those two | 8.4%, 10.1% | 6.9%, 13.6% |
| acknowledgement | 130 / 315 | 133 / 360 |
| `handoff`: p99 and worst gap at a move | 96, 224 | 97, 197 |
| the same at a transfer | 95, 213 | 95, 183 |
| violations | 0 | 0 |
| CPU s of each run | 3,205, 2,941, 2,480 | 3,542, 2,768, 2,556 |

The machine's noise hides any change in CPU. With the new code, the report shows up to 5.8 s without a host after a relay's death. [The traces show at most 149 ms](bugs/relay-death-seems-to-cost-the-host.md).

An earlier comparison, of 9f1d35d9 on seed 771203, had delay, acknowledgement and join no worse within 1%. Each fix's cost in availability is in its own file, and the largest is in [pledges](pledges.md).

Last, on seed 660913, with 400 calls of each:

| | a5fcafb5 | f7423464 |
| --- | --- | --- |
| audio gap at the host's death | 95 / 606 | 95 / 639 |
| time without a host | 406 / 819 | 406 / 983 |
| listeners who missed sound, and whose picture froze | 10.6%, 10.6% | 9.7%, 12.2% |
| acknowledgement | 133 / 299 | 135 / 344 |
| `handoff`: p99 and worst gap at a move | 109, 178 | 103, 222 |
| the same at a transfer | 86, 164 | 83, 151 |
| violations | 0 | 0 |
| CPU s of each run | 1,170, 1,093, 1,057 | 1,369, 1,187, 1,074 |

The p99 without a host has been 12 to 20% worse on all three seeds. The new code took more CPU in each of these pairs, by 2 to 17%.
