# A transfer that was asked far from the host was never answered

**Found by** independent testing of the core on real processes, 5 times in 5.

**How it showed.** A moderator had no path to the host. It was `connected`, and its chat was acknowledged. Its `transfer_host` got no answer, and each later one was refused as "another transfer is under way".

**Cause.** The ask and the refusal went only straight between the two. Other requests also go up the tree.

**Fix.** After 2 s the ask also goes up the tree. It notes who passes it on, and a refusal takes that way back. An acknowledgement comes from the log, as before.

**Test.** `TransferAnswer.ReachesAnAskerThatHasOnlyTheTreeToTheHost`.

**Cost.** One byte in each ask and refusal.
