# While one server caught up, the two healthy ones served no call

**Found by** a test from outside, which replaced one of three servers beside a store of 108 MiB.

**How it showed.** Chat waited for 21 to 41 s, members said `disconnected`, and nobody could join. With 283 MiB it lasted 153 s.

**Cause.** Each of the 16 shards asked each partner for up to 512 logs at once, and asked again every 250 ms, whether or not the first answer was still queued. Those fetches share the live calls' queue.
A second answer to a repeated fetch brought a further fetch, so the repeats lived on. Each `Follow` also had the partner read 2,048 rows from its disk, and most of the notices that came of it were dropped and asked for again.

**Fix.** The asker keeps to a window that follows the delay (`FetchWindow`), and backs off to 1 s when fetches are lost. A log that a host waits for goes first. An answer to a `Follow` reads at most 256 old rows, and is taken whole.
A server that is behind on its input gives each partner about 500 items a second in each shard and drops its other fetches, which protects it from a partner of release 0.6.0 too.

**Not chosen.** A fixed number of fetches for the whole server is either too many for a slow disk or too few for a distant partner, and the shards would have to wake each other across threads.

**Cost.** A refill from overloaded partners is slower. With idle ones, the same store was copied in 8 s, and no line waited for over 0.2 s.

**Tests.** `Refill.*` in `tests/keeper/refill_test.cpp`.
