# A server's damaged files passed for whole

**Found by** a test from outside, of bad bits.

**How it showed.** With one bad bit in `keeper.db-wal`, the server started without 20 lines and a ban. One in the index of calls hid a whole call.

**Cause.** SQLite drops its journal from the first bad frame on. A blob's checksum cannot show that the way to it is lost.

**Fix.** A start checks the journal as members do, and the index against its table. A shard that finds a row beyond its last, as when its summary is lost, is damaged too. `--restore` takes what is whole.

**What is left.** Damage that looks like a power cut needed [a mark](a-journal-that-is-cut-short-passes.md). A bit of the index that goes bad during a run is noticed at the next start.

**Tests.** The two `test_a_bad_bit_*` of `test_keepers_disk.py`.

**Cost.** A start reads every stored call's head once.
