# A server's journal that was zeroed or cut short passed for whole

**Found by** a test from outside, of zeroed blocks.

**How it showed.** A block before the last commit of `keeper.db-wal` read as zeros. A lone server started without a word, and lacked two acknowledged lines. A journal that was truncated or deleted lost more.

**Cause.** Such a file has the very bytes that a power cut leaves, so no check of the file can tell them apart.

**Fix.** The store numbers its commits. A lone server syncs that number to `keeper.db-mark` before it confirms anything, and refuses a store that ends earlier. `--restore` takes what is left. For one of three, such damage is an old disk, which is harmless.

**What is left.** The mark must survive. If it is lost or rolled back together with the journal's end, only the journal's own checksums and members' receipts show the loss.

**Test.** `test_a_journal_that_looks_like_a_power_cut_stops_the_server`, with four kinds of damage.

**Cost.** A lone server syncs twice for each group of writes.
