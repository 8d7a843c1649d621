# Events that were replayed from a folder lacked deletions and reopenings

**Found by** two tests from outside.

**How it showed.** An archiver that resumed with `--after`, from behind its folder's snapshot, was never told of a deletion, and kept the deleted chat. `lanternhall events` and `--after` jumped over a reopening's indexes with no `forgotten`.

**Cause.** Events were made from entries twice, once for a running member and once for a stored log, and the second lacked those two kinds.

**Fix.** Both use `unindexed_events`. A deletion has no index, so a reader is told of it unless it has a later event. A returning member is told of a deletion even if this run has shown no event yet. Signed minutes leave both lines out, since a verifier of release 0.6.0 would count the skipped indexes as missing events.

**Cost.** A reader whose last event came just before a deletion may be told of that deletion again.

**Tests.** `tests/owner/test_archiving.py`.
