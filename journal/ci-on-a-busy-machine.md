# Tests that keep time, on a machine that does not

## The problem

A whole CI run failed six tests of real processes, on code that had passed them twice. That stage took 583 s in place of 323.
The machine was virtual, and its host takes up to 40% of its CPU. The swarm's own report showed stalls of 4 s.
[The scheduler](ci-speed.md) gave each test a fixed weight, and so kept 32 cores' worth of tests running on far fewer.

## Options

| option | outcome |
| --- | --- |
| Run a failed test again, or only if a witness saw the machine stall | Rejected. A stall may cost time but never a right answer, and a second run would hide the wrong answer too |
| Longer limits under the sanitizers | Rejected. The limits are the product's promises |
| Eight tests at a time, as before | It would add about ten minutes to every run, on quiet machines too |
| State folders in memory | Rejected. Syncs would then be kinder than a real disk's |
| **Start a test only while the measured load is low**, with stolen time counted four times | Chosen. A quarter of the budget is always used, so that the run ends |

With that, 760 sanitized tests ran on six cores while the host took up to a third of the machine. One failed: the swarm's, below.
That is one run, and the old scheduler was not run under the same load.

## Each failure also had a cause of its own

We first took all six for noise. None was only that.

| test | cause | change |
| --- | --- | --- |
| Three of `test_timely_exit`, at 3.04 to 3.05 s against 3 | The program gave up at 2.85 s, which left 150 ms for the signal and the end of the process. The test also looked only every 50 ms | The leave's last four deadlines are 200 ms earlier. The test waits on a pidfd |
| `test_lip_sync`: sound 213 ms late | ffmpeg dates each output's sender reports from when that output's encoder was ready. With no relay at all, its two streams were 3 to 12 ms apart, and 48 to 222 ms when we stalled it as it started | One `-start_time_realtime` for both outputs, with which they were 0 ms apart |
| `test_deaths`: no gap to judge | The victim had nobody below it by the time that it was killed | It judges every survivor |
| The swarm's housemates | 168 sanitized peers take ten cores, and the test's weight was five. It could never have passed on two | `swarm --shard` now works with `--machines`, and the same calls are played in turns |

A later run reported three lost entries in `test_three_servers_lose_nothing_as_each_loses_its_disk`, and under load that failed 17 times of 90.
Nothing was lost. The test's newcomer read from one server, which could still be copying the last entries from the other. It now stands for
election, as a real first arrival does, and so reads the newest log of a quorum. That failed 0 times of 90.

## A second reading

Someone who had not made those four changes read them against the earlier tests. No limit has moved. The leave is still held to 3 s, and is timed more exactly.
`test_deaths` judges more peers than before, though it no longer proves that the victim still had a child as it died. `test_lip_sync` changed only its encoder's own offset.
The swarm's test still plays all 24 calls at once in a release build on four cores or more, so only the sanitized run and a small machine get a lighter load.

## Time

The sanitized simulator is the largest cost. We guessed that the allocator was to blame, and it is not: one scenario took 170 CPU-seconds,
167 with `malloc_context_size=2` and 171 with a quarantine of 16 MB. Nine tenths of the time is in instrumented code of our own.

clang-tidy took 2,600 CPU-seconds a run. `tools/tidy.py` now skips a source whose whole input has passed before. As with ccache,
that gains nothing on a new machine.
