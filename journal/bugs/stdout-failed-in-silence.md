# One failed write to stdout ended all output, in silence

**Found by** independent testing of the program in pipelines and on small disks.

**How it showed.** A recorder whose file's disk was full for a second recorded nothing ever after, and exited with 0. A peer whose
reader had crashed stayed in the call. A reader that paused for 1.5 s at a leave lost the last lines, with nothing on stderr.

**Cause.** The output thread took every error for "the reader has gone", and that for no news. At the end it gave a stuck reader 1 s
and returned, so the process ended before the deadline whose message would have told.

**Fix.**

| what happens | now |
| --- | --- |
| `ENOSPC` or `EDQUOT` | stderr says so, and the write goes on from the byte that it had reached, every 100 ms |
| Any other error | The peer leaves with exit code 1, so that a supervisor starts both ends again |
| The same, during a leave | stderr says so and the code stays 0, since Ctrl-C ends a whole pipeline at once |
| A reader that pauses at the end | It has the whole 3 s, and stderr says if that was not enough. After a kick it has as long as it keeps reading, since no later run can print the rest |

**Tests.** `tests/console/test_outputs.py`.

**Cost.** `lanternhall start --json | head -1` used to stay in the call. It now leaves.
