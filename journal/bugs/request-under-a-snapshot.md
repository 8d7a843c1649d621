# A request that a snapshot covered was never answered

**Found by** independent testing of the core on real processes.

**How it showed.** A newcomer wrote a line, and its lid shut just after it was let in. It was dropped, woke and rejoined. It said `connected`, and none of its
requests was answered again.

**Cause.** A run offered requests as soon as a heartbeat told it of its join, before it had any log. The line was applied. After the rejoin it started from a later
snapshot, which covered the line. The outbox waits to see its oldest request applied, so it waited for ever.

**Fix.** Requests are offered only once the log has a beginning. Every later entry is then applied here. A leave needs no answer, and does not wait.

**Test.** `Newcomer.ThatSleepsBeforeItHasTheLogHasEveryLineAnswered`.

**Cost.** A line that is written before the join goes out up to a round trip later.
