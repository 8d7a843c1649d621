# Two reopenings could use one index

**Found by** a test from outside.

**How it showed.** A server lost its disk twice, and the call was reopened twice from the same old log. In about one such pair in 1,000, two acknowledged lines got one index.

**Cause.** Neither the second reopener nor the server knew of the first history, and the skip was one of 1,000 random multiples of 1,000.

**Fix.** Only the date survives such a loss, so a new history's indexes go on from at least the Unix time in microseconds. A random skip of the same size would make a clash rare, but would not keep the later history's indexes above the earlier one's. If both clocks are wrong, a clash needs them to agree within as many microseconds as the first history had events.

**Cost.** Indexes have 16 digits after a reopening, and take a few more bytes wherever they are sent. A program that stored them in 32 bits must widen that.

**Test.** `ReopeningsFromOneOldLog.EachBeginAboveTheIndexesOfTheLast`.
