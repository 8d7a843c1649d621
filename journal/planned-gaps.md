# Planned handoffs in every scenario

A planned handoff should interrupt audio for under 300 ms at p99, wherever links do not stall. These are all the scenarios that have a planned event and no stalls, at a small scale. The figures are the median and the p99 in ms. With so few calls, a p99 is close to the worst call.

Each ran on its own seed, with [one age of audio](one-age-of-audio.md) and none of the later changes. `real-calls` ran on seeds 60211 and 60212, with the changes to [a relay's death](a-relays-death.md) too.

| scenario | calls | move | transfer | leave |
| --- | --- | --- | --- | --- |
| `handoff` | 24 | 45 / 66 | 40 / 120 | 40 / 84 |
| `crowd`, the worst of its moves | 30 | 82 / 139 | | |
| `deep-buckets` | 12 | 53 / 105 | 55 / 106 | |
| `meetings` | 18 | 65 / 157 | 59 / 119 | 65 / 145 |
| `no-public-address` | 21 | | 46 / 113 | |
| `pages` | 30 | | 59 / 126 | 65 / 127 |
| `thin-listeners` | 10 | 49 / 147 | 51 / 137 | |
| `all-phones` | 19 | | 91 / 274 | |
| `variants/phones` | 100 | 58 / 215 | 57 / 170 | 52 / 147 |
| `variants/far-regions` | 33 | 45 / 283 | 43 / 162 | 42 / 145 |
| `variants/thin-far`, with an earlier form of that age | 20 | 26 / 56 | 45 / 97 | 47 / 95 |
| `real-calls`, with TURN in five regions | 200 | | 88 / 238 | |
| `real-calls`, with one TURN server | 100 | | 88 / **696** | |

**The miss.** The four worst calls with one TURN server are all of phones on mobile networks. In the worst, a listener's audio was 408 to 436 ms old from before the transfer until it had moved, and 310 ms afterwards. So its tree was at the deadline already, and the gap is late audio and no interruption. It is not mended.
