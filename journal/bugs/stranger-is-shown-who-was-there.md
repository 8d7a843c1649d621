# A stranger is shown who was at the last meeting

**Found** by trying the product as a user would.

**How it showed.** People closed their tabs. Next week's first visitor saw them all listed, and then leaving.

**Cause.** They stayed on the roster until the new host had missed them for 2 s, which was after the visitor's join.

**Fix.** A host signs them off, and ends their mutes, before it admits anyone. Newcomers start from a snapshot after that. One who hosts must apply those entries itself, and is not told of them.

**Test.** `BetweenMeetings.AStrangerIsNotShownWhoVanishedFromTheLast`, which failed before.

**Cost.** None. Altered software can still read former members' names in the ledger, which needs them to keep names and bans.
