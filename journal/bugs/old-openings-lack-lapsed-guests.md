# A call that 0.5.0 had imported or reopened still withheld a former guest's chat

**Found by** a test from outside, of upgrades.

**How it showed.** A guest who had left before the invite was replaced came back, and was told that all he had missed was `forgotten`.

**Cause.** That release left such guests out of an opening's list. New openings name them, but nothing mended a stored list.

**Fix.** A moderator who hosts sends the keeper a signed word for each of them, beside its entries. A guest's word would let altered software read earlier meetings.

**Test.** `test_a_guest_whom_an_opening_of_0_5_0_left_out_gets_his_chat`.

**Cost.** About 120 bytes for each such guest in each term that a moderator hosts. A guest still misses the chat if it returns before a moderator has sent its word, and each entry carries at most three.
