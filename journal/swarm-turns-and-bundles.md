# The swarm's cost between processes

The target was 2.5 ms of CPU a peer-second. **It is 3.2, from 5.8.**

## The floor
A peer sends 265 datagrams a second. The simulator ran the same calls at 5 us a datagram, or 1.3 ms a peer-second, with one call in the cache and no real cipher or kernel.
The cipher adds 0.15 ms, and copying through the kernel about 0.2. So the floor is about 1.7, for a thread that never misses the cache.

Before, the kernel was 26% of the profile and the loop that prefetches each peer 12%. The rest was flat.

## What was tried
Four processes of one thread shared 619 peers of fleet.toml's calls, without events and with state in memory. Seven such runs went side by side on a quiet 32-core AMD EPYC, three times, in turn with the old program.

| | ms a peer-second | median delay of media, ms (simulated: 50) | lag p99, ms |
| --- | --- | --- | --- |
| Before: a socket for each peer, and turns of 2 ms | 5.40 to 5.92 | 58 to 65 | 14 to 31 |
| Bundles, a queue for each call, and the checker's backlog copied rather than encoded | 4.04 to 4.29 | 50 to 52 | 3 to 6 |
| and turns of 5 ms | 3.50 to 3.75 | 51 to 55 | 4 to 6 |
| **and turns of 10 ms** | **3.15 to 3.34** | 52 to 53 | 7 to 8 |
| and turns of 20 ms | 2.80 to 2.88 | 52 to 55 | 13 to 14 |
| 10 ms, without prefetching peers | 3.33 to 3.46 | | |
| 10 ms, without prefetching datagrams | 3.26 to 3.34 | | |
| 10 ms, with huge pages | 3.14 to 3.27 | | |

The second row's changes were not timed apart. The kernel fell to 7% of the profile, and the encoding had been about 5%.

An [earlier entry](swarm-density.md) declined to run calls behind the real clock, since that would hide real delays. It hides a bounded amount: a step is never dated back by more than two turns, and a datagram that
misses its turn is really late. In return the 1 to 3 ms that every hop used to gain are gone. Turns of 20 ms are cheaper still, but many paths within a region are shorter than that.

## What is left
No function of the core has over 2.5%. The core is 48% of the profile, the swarm 21%, and the checker and link model 12%. Each call is still fetched from memory a hundred times a second, so the next gain is a smaller peer.
The core's `outline()` methods now earn only about 5%.

## Placement
The fullest machine sets the size of every call. Calls now go to the cell where their regions are lightest, and a cell is as small as the regions' weights allow.
On 997 machines with a median of 396 peers, the fullest had 414, and each talks to nine or ten others.
