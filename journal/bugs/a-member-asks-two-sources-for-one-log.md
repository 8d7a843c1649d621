# A member on a narrow link asks two sources for one log (open)

**Found by** `LongLog.DoesNotFloodANarrowDownlink`, whose one seed failed once three servers' reports had grown by four bytes. The bug is older: of 12 seeds, three take 14.5 to 15.8 s where the others take 10 s, and one sends over 900 kB.

**Cause.** The member gives a source up after one timeout of about 90 ms, although on a 1 Mbit/s link its answer is only queued. That source goes on sending its whole answer, while the next sends the same entries.
If the last source is the member's parent, the rest of the log then shares the link with its video.

**Tried.** To go back to a source whose late answer is of use, as a member with no log already does (`is_late` in `Fetcher::on_answer`), brings two of the three slow seeds down to under 11 s. But they then send 940 kB, since the other source's answer still comes.
A cure needs a way to cancel a question, or a first answer that is short until the downlink is known.

**Test.** `LongLog.KnownIssueCatchesUpInTimeOverANarrowDownlink` is skipped while it is late. Four other seeds keep both limits.
