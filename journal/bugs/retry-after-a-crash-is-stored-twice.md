# A retry after a crash is stored twice (open)

**Found by** a test from outside, of programs that use the JSON lines.

**How it showed.** A bot posted a vote, crashed, and sent the same line under the same id. The vote got two indexes.

**Cause.** `RequestBook` lives in memory, and the log knows a request only by its run and number.

**Not built yet.** An entry would carry a hash of its request's id and content. A new run would rebuild the book from its own entries, and hold a request
with an id until it has caught up. A book in the folder would not do, since every request would then wait for the disk.

**Beware.** Many programs number their requests from 1 in each run. If the book outlived every run, next week's `{"do":"end","request":1}` would be
acknowledged and do nothing. So it must close when a run leaves in good order with its answers read.

**Test.** `test_a_retry_after_a_crash_takes_no_second_effect`, which is expected to fail.
