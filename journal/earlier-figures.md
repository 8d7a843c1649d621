# Figures of earlier commits

The last two sections are of 0.4.0 to 0.5.1. Of the others, all but the rendezvous's are from before 0.3.0. The methods are in
[performance.md](../docs/performance.md), [bench/](../bench) and [tests/link](../tests/link).
Unless a section says otherwise, the machine was an otherwise idle 32-core AMD EPYC virtual machine with Debian 12,
and a range is the lowest and highest of three runs.

## Beside SRT and RIST

`make bench-relays`, commit 4add188, SRT 1.5.1 and libRIST 0.2.7.

| | % late or lost | % lost | wire bytes / payload | delay p50, ms | delay p99, ms |
| --- | --- | --- | --- | --- | --- |
| SRT | 6.8–7.2 | 6.0–6.4 | 1.32 | 384–385 | 399–400 |
| SRT, tuned | 1.5–1.6 | 1.1–1.2 | 1.66 | 384 | 396 |
| RIST | 20.4–20.7 | 20.4–20.7 | 1.22 | 391 | 395 |
| RIST, tuned | 1.3–1.7 | 1.3–1.7 | 1.78–1.80 | 391–392 | 395–397 |
| Lanternhall | 0.01 | 0.00 | 1.41–1.42 | 61 | 279–286 |

The targets are half the late packets of the better tuned rival, fewer bytes than either tuned rival,
and a third of their median delay. Every run meets all three.

## Simulator against real processes

`make bench-agreement ARGS="--links lossy --trials 60 --parallel 30"`, commit 35047ba, one run.
Times are in ms. Twelve of the 13 figures agree within the target of 20%. The median delay misses it.

| figure | simulator | processes | difference |
| --- | --- | --- | --- |
| wire ratio | 1.373 | 1.375 | 0% |
| media delay p50, p99 | 60, 178 | 41, 176 | **-31%**, -1% |
| move, gap p50, p99 | 82, 121 | 83, 121 | +1%, 0% |
| relay kill | 99, 145 | 98, 143 | -1%, -2% |
| kill of a speaking host | 95, 156 | 102, 183 | +7%, +17% |
| host transfer | 81, 115 | 80, 117 | -1%, +2% |
| second host kill | 120, 201 | 111, 215 | -7%, +7% |

### On shaped links

`make bench-agreement ARGS="--links shaped
--trials 24"`, commit 35047ba, one run. Ten of the 11 figures agree within 20%. The delay's p99 misses it.
The simulator is too kind there, and in frames on time: real processes miss 11% of frames, against its 2%.

| figure | simulator | processes | difference |
| --- | --- | --- | --- |
| wire ratio | 1.158 | 1.213 | +5% |
| media delay p50, p99 | 41, 344 | 42, 452 | +2%, **+31%** |
| frames and audio on time | 0.976, 0.998 | 0.889, 0.997 | -9%, 0% |
| share of the link, download and upload | 0.98, 0.84 | 0.99, 0.90 | +1%, +8% |
| download, gap p50, p99 | 40, 100 | 41, 101 | +2%, +1% |
| upload, gap p50, p99 | 88, 430 | 90, 399 | +2%, -7% |

## The simulator's speed

`make bench-sim`, commit 9d310b8, one run.

| calls | peers | threads | wall s | MiB | CPU ms a peer |
| --- | --- | --- | --- | --- | --- |
| 40 | 588 | 1 | 8.0 | 42 | 13.6 |
| 1,280 | 19,441 | 32 | 13.8 | 849 | 21.3 |
| 2,560 | 38,794 | 32 | 26.3 | 885 | 21.0 |
| 5,120 | 78,044 | 32 | 52.4 | 913 | 21.1 |

## Beside Janus

Microseconds for each copy, as the median and range of runs of `make
bench-janus ARGS="--trials 1"`: three of 4 s at 29405eb built with ipsec-mb, and for the higher
bitrates six of 6 s at 30c39d8, which sealed with OpenSSL.

| video | Janus | relay | host | the dearer, over Janus |
| --- | --- | --- | --- | --- |
| 0.9 Mbit/s, 30 frames a second | 31.2 (29.5-35.7) | 12.2 (9.7-13.5) | 11.9 (10.6-14.9) | 0.39; 0.42 at worst |
| 2.5 Mbit/s | 30.0 (24.6-31.7) | 7.7 (6.6-8.5) | 7.8 (7.0-9.3) | 0.26 |
| 20 Mbit/s | 24.2 (22.1-26.8) | 3.1 (3.0-3.4) | 3.2 (3.1-3.7) | 0.13 |
| 150 one-packet frames a second | 28.3 (28.2-33.0) | 23.8 (22.2-27.8) | 23.4 (22.0-25.1) | 0.84; 0.98 at worst |

The target is 0.5. The last row misses it: packets that come alone cannot be batched without
delaying them, and each copy wakes a child.

### A gallery

`make bench-gallery ARGS="--seconds 6"` at fce3845, three runs of each on a
busy 32-core EPYC virtual machine:

| | median (range) | target |
| --- | --- | --- |
| Janus, microseconds for each copy | 37.1 (30.0-40.3) | |
| relay | 14.1 (14.0-15.0), 0.38 of Janus | 0.5 |
| a leaf that watches all nine, % of a core | 1.4 (1.3-1.5) | 3 |
| its peak resident MiB | 19.7 (19.5-19.9) | 30 |

## A leaf for an hour

`make bench-leaf` at commit 74ce6e9, one run of each, on a busy 32-core Xeon virtual machine.
The leaf got every packet.

| chat | % of a core | peak resident MiB | growth after minute 5 |
| --- | --- | --- | --- |
| a message every 2 s | 0.77 | 13.3 | 164 KiB, about 100 bytes for each event in its log |
| none | 0.73 | 13.1 | 28 KiB, all by minute 20 |

## In the browser

`make bench-meet ARGS="--trials 1"`, three runs at commit 31efa15, on an otherwise idle 32-core AMD EPYC
virtual machine with Debian 12.

| the host | views | fewest frames | freezes | ms of audio concealed |
| --- | --- | --- | --- | --- |
| stays | 54 | 180 | 0 | 0 |
| leaves | 18 | 180 | 0 | 0 |
| is killed | 18 | 179 | 0 | 0 |
| hangs (SIGSTOP) | 18 | 181 | 0 | 0 |

That meets the aims: no freeze when the host leaves, and at most one, under 300 ms, when it is killed.
Three meetings for each way of going say little about rare cases.

## The rendezvous

`make bench-rendezvous`, with 40,000 calls and 5,000 joins a second, between 0.3.0 and 0.4.0.
These are the ranges of three runs with `ARGS="--seconds 6"`, at f025b16 on a 32-core AMD EPYC
virtual machine. No join failed, and no server passed 100 MiB.

| servers | requests a second | join p99, ms | busiest server, % of a core |
| --- | --- | --- | --- |
| all three | 57,000 | 0.7 to 0.8 | 72 to 76 |
| one just killed | 102,000 | 0.7 to 0.8 | 72 to 76 |
| it is back, empty | 74,000 | 0.7 | 86 to 90 |

## Events

These figures are simulated, at 950997e and seed 9606. The first table is from the host's applying an event to a member's, in a call of
60 at 20% loss, over 100 rounds of the `EventDelivery` stories. Longer lines and paths are slower.

| ms | p50 | p99 | worst of 6,000 |
| --- | --- | --- | --- |
| An order | 15 | 55 | 105 |
| An order, among 20 short chat messages a second | 25 | 70 | 145 |
| Chat | 15 | 90 | 255 |
| Chat, among 20 a second | 35 | 120 | 245 |

The second is 30 s of the `BusyChat` stories' call of 128, with uplinks of 10 Mbit/s and video at 900 kbit/s. One
line in seven is of 850 bytes.

| lines a second | loss | from writing to each member's applying, p50 / p99, ms | the host's log traffic, kbit/s | media missed |
| --- | --- | --- | --- | --- |
| 20 | none | 165 / 210 | 550 | none |
| 20 | 20% | 200 / 480 | 850 | 0.1% |
| 200 | none | a quarter are admitted | 890 | none |
| 200 | 20% | a fifth are admitted | 2,330 | 0.9% |

The rest was written down at da651c3. With 790 kB of log and uplinks of 10 Mbit/s, a simulated newcomer has the roster 0.4 s after it starts, also at 20% loss.
A member that missed all of it takes 1.5 s, or 3.1 s at that loss.

## Of 0.5.0 and before

At 20% loss:

- `make bench-etcd`: five members acknowledged again 286 after their leader's death. The best tuning of etcd, which is made for data centres, took 865 to 1,124.
- `make bench-relays`: over three hops, under half as many packets were late as with tuned SRT or RIST, with fewer bytes and a third of the delay. Those two deliver in order, which Lanternhall leaves to the player.

Ten machines of two cores played a hundredth of `bench/swarm/full-size.toml`, which is 400 calls and 2,469 peers, through tunnels with an MTU of 60,000. None fell behind. When hosts and a server were killed, the gap was 98 / 207, against the simulator's 94 / 205. [Of two later runs](fleet-at-full-size.md), both had machines behind and one had violations. Another run cut the power of members and of all three servers, and lost none of 23,054 acknowledged events. [The journal](fleet-rehearsals.md) has the runs that failed.

In `make bench-wake-ups`, a leaf wakes 17 times a second while nobody sends, 33 times among eight quiet microphones, and 98 to 115 times with a talker.

In 0.4.0, on 4,000 calls of `handoff`, the audio gap's p99 was 102 for a move and 92 for a transfer, and none passed 221. In `variants/phones` and `variants/far-regions` the p99 was up to 217, and the worst gaps were **322 to 399**. Those came at a change of speaker, which in a deep or far tree is also a change of delay.

## The results of 0.5.0 and 0.5.1

These are of 0.5.0 while it was being built, unless they name another release. Times are in ms, a pair is the median and the p99, and **bold** missed its target. Real processes ran once.

### When the host dies among programs

These calls are simulated, with peers told neither their region nor their uplink. One seed gives one result on any machine, and another seed moves a p99 by about 5% for audio and much more for video. The first two rows' calls were ended 7 s after the death.

    build/lanternhall sim scenarios/host-loss.toml --untold --seed 90417 --scale 0.025

| scenario | calls | audio gap | target | ideal tree | video gap | target | ideal tree |
|---|---|---|---|---|---|---|---|
| `host-loss`: home links that stall, with 10% more loss | 1,000 | **95 / 582** | 92 / 545 | 83 / 522 | 209 / **811** | 210 / 700 | 176 / 631 |
| `host-loss-wired`: without stalls | 700 | **91 / 184** | 88 / 165 | 79 / 144 | 197 / 418 | 200 / 500 | 173 / 343 |
| `meetings`: every camera on | 100 | 100 / **227** | 100 / 215 | 68 / 152 | 236 / 860 | | 118 / 226 |
| `handoff`: clean links | 240 | **88 / 164** | 85 / 150 | | 170 / 279 | | |
| `host-loss-bursts` | 120 | 598 / 795 | 840 | | 819 / **1,638** | 1,200 | |

In 400 calls of `host-loss-wired` on seed 60413, 0.5.1 gives 91 / 176. The first row's p99 is set by links that stall for up to 600 ms, so the second is where the protocol shows. With pages for half of its members, the first row's audio gap is 104 / 647.
On the wired links, 2.0% of listeners miss any sound at the death (target 5%), and **1.4%** do in a calm 6 s (target 1%). That costs a wire ratio of 1.59 and a median delay of 63. A new host acknowledges after **422 / 754** (target 400 / 700).

The ideal tree, from `make bench-roofline`, uses nothing of the peer. It knows every link, sends 1.4 bytes for each one delivered, has perfect parity, and leaves out NATs and churn. It is no bound.

### Planned handoffs

In [2,000 calls of `handoff`](cost-of-0.5.1.md) on 0.5.1, the audio gap's p99 was 97 for a move and 95 for a transfer. None passed 198. Among phones and far regions, the worst gaps of 0.4.0 were **322 to 399**.

### Thin links

Every camera is on, in calls of 12, 25 and 60. `no-fibre` has under 50 calls, of seed 9301. `all-phones` has 156 on each of [three seeds](bugs/new-root-among-phones-cuts-off-children.md).

| scenario | measure | result | target |
|---|---|---|---|
| `no-fibre` | tiles seen, % | 100, **96**, 91 | 100, 98, 80 |
| | the talker's kbit/s | 1,121, 318, **138** | 900, 300, 200 |
| `all-phones` | talker seen, % | 99, 98, **86 to 89** | 98, 97, 95 |
| | p99 at a transfer; at a death | 242 to 266; **950 to 1,327** | 300; 600 |

At 15% loss in `bursts`, a peer changes its parent **12.9** times an hour (target 10), and a call its root **9.1** times (target 6).

### Real processes

`make bench` runs calls of 12 with a speaker at 900 kbit/s, a round trip of 40 ms and 10% loss, and no cap on bandwidth. In 30 trials, the audio gap was 50 / 80 undisturbed and at a transfer, 76 / 169 when a relay was killed, and **99 / 170** when the host was (target 85 / 140). Half of those hosts were speaking, and 25% of listeners missed some sound.

`make bench-town-hall` runs 500 processes without loss. Joins took 1.7 s at p99 (simulated home links: **2 to 4**), the host's death cost at most 80, and the root used **6%** of a core (target 5%).

### Servers

In `make bench-servers`, one server on four threads took 30,000 joins a second. Three, on eight virtual cores each, carried 50,000 live calls, a million stored ones and 15,000 pages, and lost nothing. **15** of 100,000 joins took over 2 s when one died. [They were overloaded](servers-across-machines.md) at **100,000** calls (target 400,000).

### Browsers

These are from Chromium on four to six quiet cores. The two rows of kills had four busy cores.

| measure | result | target |
|---|---|---|
| Join to first picture, at a round trip of 40 | 584, and 640 in Firefox | 1,000 |
| Glass to glass on loopback | 18; Janus 19 | within 30 of Janus |
| Audio gap at 10% loss, the host killed | 118 / 157 for 5 pages; 191 / **402** for 12 | p99 200 |
| The same for two that move to a spare Janus | about 6,000 | |
| Worst gap in a transfer at 20% loss | 133 | 300 |

`make bench-agreement` last found the simulator too kind on shaped links.
