# Shortening the gap when a host dies

This is how far the gap fell while media still waited for the election. [roots.md](roots.md) goes on from there.

## The problem
The first complete version had a p50 of 483 ms and a p99 of 934 on host-loss.toml (200 calls), with
single calls above 2 s. To see why, the trace marks when a voter suspects, stands and is elected, and
each peer's gap was cut at those marks.

## Where the time goes
Mean ms for each part, 1,500 calls, seed 73, commit 489f052 and the tree of that time. Speakers are
left out. "Before" is media that was still on its way when the host died.

| peers | gap | before | detection | pre-vote | vote and disk | lease | reattach | downstream | unrelated stall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| middle fifth | 330 | -28 | 148 | 57 | 79 | 11 | 15 | 43 | 5 |
| p90 to p99 | 476 | -22 | 181 | 57 | 87 | 8 | 35 | 35 | 95 |
| slowest 1% | 691 | -13 | 151 | 42 | 68 | 5 | 43 | 32 | 363 |

Over half of the slowest 1% is now a Wi-Fi stall that falls in the same six seconds. With no death at
all, the p99 on those links is 430 ms.

## What was removed, largest first
| cause | change | effect |
| --- | --- | --- |
| Detection took 300 ms, and up to 1.8 s after a few stalls | Patience of 150 ms that rises only on evidence ([host-lease.md](host-lease.md)). Heartbeats double under loss, and any datagram of the host's puts suspicion off | p50 332, p99 623 (800 calls) |
| A voter's stall inflated its smoothed round trip, and so its lease. Winners waited up to 205 ms for it | Leases use a round trip that held replies do not raise | The lease's part of the slowest 1% fell from 42 ms to 5 |
| A fibre host inherited the patience of the Wi-Fi host that it had outclassed | A planned successor starts afresh | With the row above, and patience capped at 400 ms, detection's part fell from 230 ms to 151 |
| A host that is heard but deaf kept the others waiting | It steps down after twice the patience | From 2.4 s to under 1 s, in its story |

On a seed that had no part in this, 907, commit 64f8399 gave a p50 of 332 and a p99 of 631 over 1,599
deaths.

The slowest 1% is a different set of peers after each change, so its parts are only a guide.

## What failed
- **Suspecting early.** Other voters suspected up to 50 ms before the heir, so that their word was
  there when it was needed, and the lease was 50 ms shorter. On 1,000 calls the p50 fell from 336 to
  303, but the p99 only from 631 to 623, and changes of host on Wi-Fi rose from 18.0 to 23.2 a
  call-hour. It is a shorter patience in disguise. Not kept.
- **A round trip that rises slowly.** My first filter for held replies let it rise 4 ms a reply. The
  random search then added 300 ms of delay to a call, whose host had no lease for six seconds. It now
  rises with the time between replies, and votes measure it too.
- **Shorter step-down, same first lease.** At a round trip of 1 s the lease that comes with a vote ran
  out before the first renewal, and every winner stepped down again. The first lease now covers two
  round trips.

## Not built
A suspicion could be a revocable vote for the heir, which would save the ballot's round trip, 79 ms.
But the old lease ends about when the votes arrive, so it would have to shrink as much, and it has only
150 ms of slack to give. A voter whose heir died would also need a new term to be set free.

## On real processes
`make bench ARGS="--against '' --trials 30 --parallel 30"` on an otherwise idle 32-core EPYC virtual
machine, by the method of [performance.md](../docs/performance.md). Only `lanternhall` and
`impair` were built, with the release flags. Each pair of commits took turns on one machine, each with
its own harness. These are the gaps at a host kill in ms, run by run, with 60 kills in each. No run broke a promise.

| commit | audio p50 | audio p99 | worst audio | video p50 | video p99 |
| --- | --- | --- | --- | --- | --- |
| ceceed3, the baseline | 422, 442, 469 | 550, 566, 551 | 569 | | |
| e991110, in turn with it | 105, 93, 105 | 207, 158, 180 | 212 | 182, 175, 178 | 276, 296, 276 |
| fedd233, the last release | 111, 107, 109 | 186, 192, 195 | 229 | | |
| f1d5602, in turn with it | 91, 96, 100 | 146, 200, 168 | 206 | 179, 177, 179 | 266, 298, 268 |

All six new runs miss both targets, 85 ms at p50 and 140 ms at p99. The baseline's p99 is 3.1 times
e991110's, by the median run. Against fedd233 the p50 is about 13 ms shorter, but **a gain at p99 is not
shown**: one new run is worse than all three old ones. The older harnesses measure no video, and their
encoder ignores requests for keyframes, so the workloads differ a little.

The other strikes gained more. Audio, as p50 / p99:

| | ceceed3 | e991110 | fedd233 | f1d5602 |
| --- | --- | --- | --- | --- |
| undisturbed | | 50 / 70–71 | 79 / 101–102 | 42–50 / 70–71 |
| planned move | 81 / 119–128 | 51–54 / 71–89 | 81–82 / 116–130 | 51–59 / 70–81 |
| host transfer | 80 / 108–122 | 50 / 72–80 | 80 / 105–124 | 50 / 71–80 |
| relay kill | 166–169 / 240–268 | 73–78 / 111–168 | 96–101 / 139–180 | 73–80 / 112–245 |

The two worst new p99s at a host kill, 207 and 200, came in the runs whose virtual CPUs waited longest
for real ones: 100 s and 57 s in all, against 1–18 s. That may be the cause, but it was not tested, and
the runs count. The run that waited least still gave 168. The whole benchmark, harness included, took
709–756 CPU-seconds at e991110 and 419–446 at the baseline. We did not find out where the rest goes.

Earlier runs of the same command, three of each, when the targets were 120 and 150 ms. Audio, as p50 / p99:

| commit | host kill | relay kill |
| --- | --- | --- |
| ceceed3 | 408–438 / 548–551 | 164–174 / 220–259 |
| 35047ba, in turn with it | 109–111 / 197–209 | 97–101 / 142–200 |
| 724afe6 | 238–241 / 302–320 | 160–164 / 207–249 |
| 31efa15, in turn with it | 103–113 / 194–229 | 95–101 / 139–170 |
