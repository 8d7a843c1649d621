# What the fixes cost

0.3.0, at 91dfc48 (old), against 3d4980a (new). Fixes after that commit are not measured here.
Both had the release flags and their own harness, on a 32-core AMD EPYC virtual machine that ran nothing else,
though its host had other tenants. They took turns, three runs each, and every run is given. Times are in ms.

- On real processes, the gap at a host kill, median failover and write time are no worse. The worst failover rose from 314 to 361.
  The audio gap's p99 at a transfer rose from 71–80 to 81–90.
- At 20% loss in the simulator, late frames rose from 0.09% to 0.14%, on both seeds.
- Also on both seeds, in `host-loss` the audio gap's p99 under loss alone rose by 5%, and the longest gap at the host's death from 0.8 and 1.7 s
  to 1.3 and 1.9. In `handoff` the video gap's p99 at a transfer rose by 16 and 22%.
- A simulated join takes 8 to 14% longer at the median, and a transfer leaves the call without a host for about 70 ms longer.
- Six seconds after the host's death in `handoff`, 1.0% of members have no host, up from 0.1 to 0.4%. In `host-loss` that share fell.
- Wire bytes rose by 0.3% at most in the simulator, and its CPU by 5 to 7%. Median audio gaps there moved by 4 ms at most.
- A leaf's resident memory rose from 19.3 to 20.7 MiB, which is over its target of 20.

No run broke a promise or had a violation. No difference was traced to a particular fix.

## In availability

Where a peer used to guess, it now waits. These are the main cases, and each bug's file has its own cost.

| when | what waits | bug |
| --- | --- | --- |
| Everyone has left | The next meeting, for whoever left last, or for the voters after a power cut. If that folder is gone, so is the call | [early leaver](bugs/early-leaver-drops-acknowledged-events.md) |
| The host of two crashes, or of three while one sleeps | Events, for that host's own folder | the same, and [a seat asleep](bugs/ready-to-sleep-with-a-seat.md) |
| The smaller part of a split call restarts | It gets no host, and has to `start` a new call | [restarts in a split](bugs/restarts-in-a-split-fork-the-call.md) |
| A host of one or two crashes and restarts on another network | It waits up to 25 s, and not 4 | [lone founder](bugs/lone-founder-on-two-machines.md) |
| A host has moved to a copy of its folder | The old folder cannot resume the call, even if the copy is lost | [gave way to a copy](bugs/host-that-gave-way-to-a-copy-goes-on.md) |
| One of a call's rendezvous is silent | `start` returns to that call, and a new one needs a `--state-dir` | [silence for the end](bugs/start-takes-silence-for-the-end.md) |
| A member joins or restarts | Its voice, for its join: up to 420 ms more at a round trip of 150 ms, and for as long as there is no host | [heard before its join](bugs/heard-before-its-join.md) |
| Members leave over long paths | The last of five takes about 13 s at a round trip of 700 ms | [leaves on long paths](bugs/leaves-on-long-paths-strand-the-rest.md) |

## On real processes

The methods are those of [performance.md](../docs/performance.md). The gaps are from `make bench ARGS="--against '' --trials 30 --parallel 30"`.
Cells give each run, old → new. **Bold** is where every new run is worse than every old one.
A p99 of moves or relay kills is the worst of 41 to 89 samples.

| | audio p50 | audio p99 | worst audio | video p50 | video p99 |
| --- | --- | --- | --- | --- | --- |
| undisturbed | 50, 50, 49 → 50, 50, 50 | 70, 69, 70 → 70, 77, 71 | 70, 70, 70 → **80, 86, 73** | 167, 170, 169 → 167, 169, 171 | 275, 244, 242 → 278, 277, 254 |
| move | 59, 60, 51 → 59, 51, 60 | 89, 84, 71 → 91, 70, 82 | the same | 174, 173, 185 → 177, 177, 189 | 261, 271, 295 → 231, 248, 262 |
| transfer | 50, 52, 50 → 50, 50, 50 | 71, 79, 80 → **90, 82, 81** | 81, 94, 81 → 100, 97, 94 | 174, 175, 166 → 174, 173, 171 | 289, 277, 259 → 252, 285, 277 |
| relay kill | 76, 80, 80 → 81, 81, 80 | 142, 146, 110 → 119, 129, 161 | the same | 175, 176, 183 → 178, 183, 178 | 232, 303, 275 → 292, 292, 379 |
| host kill | 99, 103, 97 → 93, 95, 95 | 168, 171, 162 → 176, 165, 158 | 180, 173, 202 → 195, 185, 188 | 175, 180, 176 → 178, 176, 175 | 274, 278, 276 → 257, 270, 256 |

The next figures are from Lanternhall's trials of `bench-etcd` and `bench-relays`, 12 at once in each run. The rivals did not run:
a script called `trial` of `bench/versus_etcd.py` and `bench/versus_relays.py` for Lanternhall alone.

| at 20% loss | old | new |
| --- | --- | --- |
| failover p50 | 285, 282, 287 | 285, 287, 286 |
| the worst of 12 | 314, 305, 311 | 310, 331, 361 |
| needless elections | 0, 0, 0 | 0, 0, 0 |
| write p50 | 82, 82, 82 | 82, 82, 82 |
| write p99 | 96, 92, 91 | 96, 91, 91 |
| three hops, % late or lost | 0.031, 0.037, 0.013 | 0.007, 0.057, 0.033 |
| % lost | 0.022, 0.022, 0.002 | 0.005, 0.042, 0.026 |
| wire bytes / payload | 1.433, 1.426, 1.429 | 1.434, 1.435, 1.431 |
| delay p50 | 61, 61, 61 | 61, 61, 61 |
| delay p99 | 268, 271, 270 | 269, 270, 272 |

`make bench-leaf ARGS="--minutes 0.4"` took turns on a busy machine. The leaf's peak resident MiB were 19.3, 19.2, 19.3 → **20.7, 20.7, 20.8**,
and its % of a core 1.16, 1.11, 1.06 → 1.11, 1.16, 1.18.

## In the simulator

```sh
for slice in host-loss:0.02 handoff:0.01 loss-20:0.0075; do
  name=${slice%:*}
  build/lanternhall sim scenarios/$name.toml --untold --seed 61553 --scale ${slice#*:} \
    --threads 32 --report $name.json
done
```

**This rests on few calls: 800, 400 and 300 for each seed.** The simulator is deterministic, so the three runs repeat only the CPU time.
Seed 72911 therefore ran too, once, on a busy machine. Cells are old → new, and pairs are p50 / p99. **Bold** is worse by over 3%.

| scenario | event | seed | audio gap | longest audio gap | video gap |
| --- | --- | --- | --- | --- | --- |
| `host-loss` | loss alone | 61553 | 61 / 426 → 61 / **446** | 791 → 785 | 209 / 532 → 207 / **565** |
| | | 72911 | 61 / 479 → 61 / **504** | 674 → 684 | 209 / 655 → 209 / 655 |
| | host dies | 61553 | 97 / 573 → 97 / 565 | 1,656 → **1,943** | 246 / 786 → 248 / 770 |
| | | 72911 | 95 / 565 → 95 / 565 | 813 → **1,250** | 252 / 721 → 246 / **754** |
| | relay dies | 61553 | 90 / 582 → 87 / 598 | 708 → 670 | 244 / 958 → 240 / 967 |
| | | 72911 | 90 / 623 → 88 / 598 | 684 → **737** | 244 / 844 → 248 / 754 |
| `handoff` | move | 61553 | 45 / 101 → 46 / 98 | 164 → **205** | 64 / 211 → 65 / **248** |
| | | 72911 | 44 / 104 → 44 / 103 | 215 → **226** | 62 / 211 → 62 / 211 |
| | transfer | 61553 | 41 / 90 → 41 / 89 | 169 → **180** | 65 / 180 → **67** / **209** |
| | | 72911 | 40 / 98 → 41 / 98 | 181 → 169 | 65 / 184 → 65 / **225** |
| | host leaves | 61553 | 41 / 106 → 41 / 108 | 180 → 148 | 67 / 211 → 69 / 193 |
| | | 72911 | 41 / 94 → 41 / **98** | 179 → **190** | 67 / 209 → 67 / **238** |
| | relay dies | 61553 | 91 / 158 → 88 / 160 | 165 → **176** | 139 / 283 → 137 / 244 |
| | | 72911 | 89 / 156 → **93** / 156 | 169 → 163 | 137 / 256 → 139 / 238 |
| | host dies | 61553 | 145 / 217 → 145 / 219 | 248 → **282** | 240 / 446 → 242 / **479** |
| | | 72911 | 145 / 213 → 147 / 211 | 398 → 302 | 240 / 459 → 240 / 467 |
| `loss-20` | loss alone | 61553 | 68 / 122 → 68 / 123 | 196 → **204** | 227 / 377 → 225 / **463** |
| | | 72911 | 69 / 125 → 69 / 127 | 191 → 186 | 225 / 426 → 225 / 369 |

| | seed | `host-loss` | `handoff` | `loss-20` |
| --- | --- | --- | --- | --- |
| `ack_ms` | 61553 | 135 / 426 → 137 / **442** | 129 / 328 → 129 / 328 | 127 / 250 → 128 / **266** |
| | 72911 | 135 / 479 → 137 / 451 | 130 / 315 → 130 / 295 | 135 / 260 → 135 / 246 |
| `join_ms` | 61553 | 414 / 950 → **467** / **1,008** | 393 / 786 → **430** / **819** | 393 / 795 → **430** / **827** |
| | 72911 | 418 / 958 → **475** / 975 | 410 / 762 → **442** / **827** | 410 / 762 → **446** / **819** |
| `media_delay_ms` | 61553 | 73 / 260 → 73 / 258 | 63 / 156 → **65** / 160 | 70 / 256 → 72 / 260 |
| | 72911 | 73 / 258 → 74 / 262 | 65 / 158 → 65 / 162 | 73 / 262 → 73 / 266 |
| `wire_ratio` | 61553 | 1.4978 → 1.4992 | 1.1638 → 1.1656 | 1.6826 → 1.6868 |
| | 72911 | 1.4986 → 1.5007 | 1.1639 → 1.1653 | 1.6864 → 1.6892 |
| `talker_kbps` | 61553 | 733 → 733 | 735 → 735 | 733 → 732 |
| | 72911 | 731 → 731 | 730 → 730 | 726 → 726 |
| % of frames late | 61553 | 0.365 → 0.354 | 0.046 → 0.045 | 0.087 → **0.142** |
| | 72911 | 0.335 → **0.349** | 0.040 → **0.046** | 0.089 → **0.141** |
| wait for a host at a transfer | 61553 | | 389 / 655 → **459** / **786** | |
| | 72911 | | 389 / 754 → **455** / **795** | |
| wait for a host at its death | 61553 | 389 / 827 → 389 / **860** | 442 / 639 → 442 / 631 | |
| | 72911 | 389 / 827 → 389 / **868** | 434 / 655 → 434 / 614 | |
| % with no host 6 s after that | 61553 | 1.81 → 0.34 | 0.14 → **0.96** | |
| | 72911 | 1.30 → 0.99 | 0.43 → **0.99** | |

| seed 61553 | `host-loss` | `handoff` | `loss-20` |
| --- | --- | --- | --- |
| `cpu_s`, old, each run | 871, 960, 982 | 443, 462, 463 | 539, 544, 547 |
| `cpu_s`, new, each run | 1,029, 1,028, 973 | 562, 483, 482 | 653, 569, 548 |
| new median over old | **1.07** | **1.05** | **1.05** |

`cpu_s` counts the simulator and its checker as well as the peers. The first new run waited long for the host's processors, and so did the second old one.

## Earlier in the release

First, 91dfc48 (old) against 35b6458 (new).
Both were built with `make` on a 32-core AMD EPYC virtual machine with 126 GiB that ran nothing else,
though its host had other tenants. They took turns, three runs each. Times are in ms.

- Median gaps moved by 4 ms at most, and wire bytes rose by 0.2% at most. Neither side had a violation.
- Under loss, video is a little worse. Late frames rose from 0.34% to 0.37% in `host-loss`, and from 0.09%
  to 0.11% in `loss-20`. The video gap's p99 rose in all four windows with loss.
- The simulator takes 14% more CPU for `handoff` and 19% more for `loss-20`, and the same for `host-loss`.
- Chat in a real call of two takes about 0.9 ms longer to be acknowledged, and in a call of five about 0.5.

No difference was traced to a particular fix.

### The first fixes in the simulator

The slices are those above, with seed 83417.

**This rests on few calls: 800, 400 and 300, on one seed.** They are the same calls on both sides. The simulator is deterministic, so the three runs repeat
only the CPU time, and say nothing of how far another seed would differ. Peers of one call suffer together, so a few
calls can set a p99, above all for a move or a relay's death. Quantiles come in steps of up to 1.6%.

Cells are old → new, and pairs are p50 / p99. **Bold** is worse by over 3%; for frames, in the share that is late.

| scenario | event | samples | audio gap | longest audio gap | video gap |
| --- | --- | --- | --- | --- | --- |
| `host-loss` | loss alone | 11,892 → 11,892 | 61 / 426 → 61 / 438 | 655 → 665 | 209 / 557 → 209 / **582** |
| | host dies | 11,094 → 11,095 | 98 / 573 → 96 / 573 | 766 → 758 | 252 / 819 → 254 / 836 |
| | relay dies | 1,858 → 2,015 | 89 / 541 → 89 / **565** | 672 → 663 | 244 / 795 → 244 / **885** |
| `handoff` | move | 1,350 → 1,260 | 46 / 95 → 46 / 91 | 231 → 162 | 65 / 188 → 65 / **201** |
| | transfer | 5,838 → 5,838 | 41 / 91 → 41 / 84 | 175 → 154 | 67 / 182 → 67 / **213** |
| | host leaves | 5,471 → 5,471 | 41 / 104 → 42 / 98 | 155 → 155 | 69 / 227 → 68 / 193 |
| | relay dies | 891 → 868 | 94 / 154 → 92 / 156 | 168 → **174** | 143 / 430 → 139 / 236 |
| | host dies | 4,813 → 4,814 | 150 / 215 → 147 / 211 | 263 → **391** | 246 / 434 → 244 / 442 |
| `loss-20` | loss alone | 4,354 → 4,354 | 68 / 127 → 68 / 124 | 193 → 180 | 225 / 385 → 225 / **401** |

| | `host-loss` | `handoff` | `loss-20` |
| --- | --- | --- | --- |
| calls, peers | 800, 12,328 | 400, 6,063 | 300, 4,518 |
| `ack_ms`, of 1,100 to 1,600 requests | 135 / 479 → 137 / 442 | 128 / 279 → 128 / 279 | 135 / 227 → 130 / **238** |
| `join_ms` | 422 / 950 → 418 / 934 | 401 / 770 → 401 / 770 | 401 / 778 → 397 / 770 |
| `media_delay_ms` | 74 / 260 → 74 / 262 | 66 / 158 → 65 / 156 | 72 / 258 → 72 / 258 |
| `wire_ratio` | 1.5005 → 1.5033 | 1.1638 → 1.1660 | 1.6842 → 1.6851 |
| `frames_on_time` | 0.99660 → **0.99633** | 0.99955 → 0.99960 | 0.99911 → **0.99889** |
| violations | 0 → 0 | 0 → 0 | 0 → 0 |
| `cpu_s`, old, each run | 1,017, 1,001, 1,009 | 493, 477, 448 | 538, 531, 575 |
| `cpu_s`, new, each run | 1,145, 1,010, 986 | 591, 501, 545 | 693, 639, 602 |
| `cpu_s`, new median over old | 1.00 | **1.14** | **1.19** |

`cpu_s` counts the simulator and its checker as well as the peers, so it is not a real peer's CPU. It is noisy: the
first new run, the slowest, also waited longest for the host's processors. But in `handoff` and `loss-20` every new
run took more than every old one.

### Chat on real processes

A throwaway script started a rendezvous and a call of `--json` peers on loopback, with no media and with state folders on
one ext4 disk. 3 s after the last peer said `connected` it sent 100 messages, each 25 ms after the last was acknowledged.
The creator sent every other one, and the rest took turns. The time is from writing `chat` to reading `acked`.
**Each figure is of 50 messages in one call, and each side had three calls of each size.**

| people | sender | p50 of each run, old | new | slowest message, old → new |
| --- | --- | --- | --- | --- |
| 2 | the creator | 1.45, 1.32, 1.29 | **2.64, 2.17, 1.77** | 2.53 → **4.82** |
| | the other | 1.53, 1.35, 1.29 | **2.88, 2.30, 1.92** | 2.48 → **3.86** |
| 5 | the creator | 1.74, 1.73, 1.61 | **1.79, 2.21, 2.11** | 2.52 → **3.16** |
| | the others | 1.94, 1.82, 1.86 | **2.00, 2.43, 2.39** | 2.72 → **3.16** |

Loopback has next to no round trip, so a fix that waits for one more peer or one more write would cost more on a real
network or a slow disk than it does here. The simulated calls all start with six people or more, so they do not show
that for a call of two either.

### The later fixes

fa059d3 (old) against 07d7f36 (new), on the same three slices with seed 90417. It is one run each, on a busy machine, so CPU time is left out.
Neither side had a violation, and wire bytes moved by under 1%.

| scenario | event | audio gap | video gap's p99 | wait for a host |
| --- | --- | --- | --- | --- |
| `host-loss` | loss alone | 60 / 455 → 60 / 430 | 606 → 532 | |
| | host dies | 94 / 606 → 94 / 606 | 786 → **819** | 389 / 770 → 389 / **819** |
| | relay dies | 86 / 573 → 87 / **680** | 778 → 786 | |
| `handoff` | move | 46 / 89 → 46 / **98** | 195 → 186 | |
| | transfer | 41 / 95 → 41 / 90 | 295 → 209 | 377 / 688 → **446 / 786** |
| | host leaves | 41 / 106 → 40 / **118** | 229 → **266** | 328 / 573 → 332 / 573 |
| | host dies | 147 / 217 → 145 / 215 | 467 → 434 | 446 / 623 → 438 / 631 |
| `loss-20` | loss alone | 69 / 127 → 68 / 121 | 406 → 414 | |

The median join takes 9 to 13% longer: 418 → 471 in `host-loss`, 406 → 442 in `handoff` and 410 → 446 in `loss-20`. That fits the round trip that a
[proven address](bugs/captured-request-reflects-probes.md) costs, but was not traced. Six seconds after a host's death, 0.24% of members had no host in `host-loss`, and now
0.61% have none; in `handoff` it was none, and is 0.53%. Nobody said `disconnected`, and in `handoff` every call had a new host within 0.7 s, so those were probably in a further change of host.
