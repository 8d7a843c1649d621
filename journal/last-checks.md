# The last checks of 0.4.0

What was run on the release, and what it showed. Most ran side by side on one 32-core machine, which was often overloaded.

| check | commit | result |
| --- | --- | --- |
| 700 random calls of real processes, 100 in each of seven kinds, with 338,775 acknowledgements | f0f61e8 | Nothing lost or misordered. 39 were flagged; see below |
| 96 calls under an independent checker that demands a host, with 116,031 acknowledgements | 600aac6 | 95 pass. In the other, the checker took a new identity for a kicked one of that name |
| 242 scripts of earlier bugs, and their controls | 600aac6 | 240 and 240 pass; see below |
| `make planted-bugs` | 600aac6 | 17 of 18. The other's four calls only stalled; 40 calls catch it |
| `make outside` | 600aac6 | **Exits with 1**; see below |
| The search, the outage and the swarm | | [performance.md](../docs/performance.md) |

**The 39 random calls.**
- 20 had a leave of 3.1 to 4.7 s, where 0.3.0 promised 3. That is [a cost of a fix](bugs/leaves-on-long-paths-strand-the-rest.md).
- 10 had a newcomer or a former guest kept out by a replaced invite. In the six that were read, it had started within 0.2 s of the replacement.
- 5 said `disconnected` with no fault under way. In the three that were read, a call was just resuming.
- 2 faulted a member for not reporting silence. In the one that was read, that member was itself paused.
- One had a planned gap of 380 ms, as several left at 20% loss. In one, a lone member became the stand-in a second after it had resumed.

**The scripts.** A talker whose home began an upload got 4% of its frames through, and did not recover in 45 s. That was one run in ten, while every core was busy. It is not traced, and has no test.
An uplink was read 10% too fast in one run of four. Two controls failed while Chromium was starved.

**`make outside`** was stopped after 48 calls, before its trials. Ten of them broke a check. No check was changed.
- An asker that was paused through its transfer never printed the successor as host. The transfer had happened, and the check wants to see it at the asker.
- In a call of three, the host was killed for good 2.2 s after another member had returned with an old folder at 20% loss. That one had no seat yet, so the call waited for the host, and said so.
  At 20 ms with no loss a returning member has its seat within 0.45 s.
- Eight ran while the swarm had most cores at real-time priority, and peers stalled for up to 6 s. They broke `no_false_alarm`, `counters_rise`, `each_part_has_media`, `showing_is_true` and, in three, `pictures_decode`:
  a change of size began with a keyframe two frames older than the last that had been shown. That looks like a fault of the product, and is not traced. Four calls of those kinds passed once the swarm had ended.

`make test` was not run five times.
