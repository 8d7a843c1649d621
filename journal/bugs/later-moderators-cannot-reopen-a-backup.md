# Moderators who were promoted after the backup could not reopen

**Found by** a sweep of stories with three moderators, in 12 of 600, while looking for [another bug](reopeners-depose-each-other.md).

**How it showed.** Three moderators kept sending `reopen`, and each was told that only a moderator may.

**Cause.** That they sent it together did not matter. The restored list had them as guests, and a guest is outranked by whoever is present with a host's newer receipt. That host was a guest, who cannot send `reopen`, and waited for a member who had crashed. An empty server already believed a moderator's receipt, and so did the check of what an opening may change.

**Fix.** `moderates()` decides for all three.

**Test.** `AModeratorWhoWasPromotedAfterTheBackup.ReopensThoughAGuestHostedLast`.

**Cost.** None. A receipt that shows the moderator banned still outranks it.
