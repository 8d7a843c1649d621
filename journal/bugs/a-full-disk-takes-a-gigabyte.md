# A server with a full or hung disk grew to 900 MiB

**Found by** a test from outside, with 1,500 live calls.

**How it showed.** The server grew by about 10 MiB a second, and died under a cap of 400 MiB.

**Cause.** It held an answer to every repeat of every request, up to 65,536 in each shard, and kept them after their connection had ended. Each client also gave its connection up every 5 s and made another.

**Fix.** An answer goes with its connection, or when one that is a second younger waits for the same commit. While answers are that old, a client's new connection replaces its earlier ones.
The bounds on answers and on unwritten rows are now shares of one bound for the server. A full table of answers drops only further answers, and no longer the requests that need no disk.

**Not chosen.** To drop every answer after a second would starve a busy host of a disk that takes longer than that for each commit.

**Cost.** None measured. The same test now goes from 33 to 63 MiB.

**Tests.** `HungDisk.*` in `tests/keeper/hung_disk_test.cpp`.
