# Long bursts of loss changed the host every half minute

**Found by** a workload from outside, of bursty and uneven loss in which almost nobody dies.

**Causes.**

1. One member's burst made it stand, and the keeper probed the host for 120 ms, which a burst at the host hid one time in six. The winner then gave the role back to the root.
2. A host that had just heard only one server again consented there, and then had to stand again.
3. A takeover from a root that turned out to be alive taught nothing if its silence was over 700 ms, and nothing for longer than 30 s.
4. The root went back to the strongest uplink every time, however often that link had failed.

**Fixes.** A ballot says how long the call's bursts may hide a host, going by the tree's silence limit, and the keeper probes for that long, up to 1.5 s. A host that lacks a quorum does not answer a probe.
Each member remembers for 15 minutes which replaced roots were alive. While bursts last, each doubles the wait before the next takeover, up to 2 s. A member that has lapsed twice gets the root back only from one that falls short.

Changes an hour in 24 calls of 5 minutes, with peers told nothing. The calls are the small and medium ones of `bursts.toml`, with a third of the video. *Long* is 15% in bursts of 200 ms for all.
*Uneven* is 4% in bursts of 40 ms for all, 12% of 150 ms for three members, and 6% of 300 ms for two.

| | long: parents, roots, hosts | audio on time | uneven: parents, roots, hosts | audio on time |
| --- | --- | --- | --- | --- |
| Before | 87, 103, 154 | 0.904 | 56, 55, 38 | 0.976 |
| 3 and 4, and a deputy waits longer before it stands | 42, 34, 78 | 0.901 | 45, 20, 26 | 0.974 |
| 3 and 4, with that wait moved into the probe, and 2 (kept) | 45, 37, 21 | 0.904 | 45, 21, 12 | 0.974 |

On a fresh seed, 9917, *uneven* went from 54, 42 and 27 to 44, 23 and 10, and its audio on time from 0.974 to 0.971.
With the 60 ms bursts of `bursts.toml` itself, 9.0, 7 and 4 became 8.9, 5 and 4. Waiting before standing did less, since most who stand have had a burst of their own.

**Left.** Most of the remaining changes of parent in the larger calls are made by members whose own link has the bursts, and who hear their standby first when one ends.

**Tests.** `LongBursts.*`. In half an hour they had 52 and 28 changes of host, and now have 11 and 9.

**Cost.** Under such bursts a dead host is replaced up to 1.4 s later, and after a needless takeover a dead root costs up to 2 s of media. Stalls that recur lengthen the probe too.
