# Someone whose kick a server had lost kept the call

**Found by** a review of the keeper.

**How it showed.** A kicked moderator came first to a rolled-back or empty server, and hosted. Members who held the kick stopped as forked, or were told that they were kicked themselves. Their next start set the kick aside.

**Cause.** Receipts were compared by term, and each of his meetings earned him a later one. Members also believed his messages before they had read the keeper's log.

**Fix.** A tip that an old disk reached without a receipt's item no longer outranks that receipt, and a receipt that the disk holds gives no right to take back. A member heeds nobody whom its log has kicked until the keeper's log is seen to hold the kick. If the other branch has such a person, it waits for a moderator's `reopen`, unless a moderator has hosted or written there.

The first version also doubted a rightful reopening whose last host had been unbanned, and the advised `reopen` replaced it. A test from outside found that. A later history is now judged by its founder alone.

**Test.** `ARightfulReopening.*`, `AKicksHolder.*`, `ARolledBackDisk.*` and `AGuestWhoHoldsALostKick.*`.

**Cost.** A member that missed the lifting of its host's ban reads the keeper's log before it joins.
