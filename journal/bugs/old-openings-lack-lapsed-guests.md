# A call that 0.5.0 had imported or reopened still withheld a former guest's chat

**Found by** a test from outside, of upgrades.

**How it showed.** A guest who had left before the invite was replaced came back, and was told that all he had missed was `forgotten`.

**Cause.** That release left such guests out of an opening's list. New openings name them, but nothing mended a stored list.

**Fix.** A host sends the keeper a signed word for all of them at once, in items of their own. A guest's word counts only as far back as that guest may read itself, so altered software gains nothing. The keeper notes how far back it has been told, and asks only a host who can say more.

The first version took only a moderator's word, three to an entry and anew in each term. A short visit then recalled few guests, and a guest who hosted none.

**Test.** `test_the_shortest_visit_of_any_member_recalls_all_such_guests` and `Withholding.AGuestRecallsNobodyToMoreThanItMayReadItself`.

**Cost.** About 120 bytes for each such guest, once. If that guest is the very first to return, the keeper [cannot tell it from a newcomer](../reopening.md#what-cannot-be-had).
