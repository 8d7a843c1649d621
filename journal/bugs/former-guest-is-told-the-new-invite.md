# A guest who had left was told the new invite

**Found by** independent testing of the core, on real processes. The two others below were leads from reading, and stories then showed them.

**How it showed.** A guest left, and the invite was replaced while one member slept. The guest ran its old command and was refused, but its folder then held the
later chat and the new secret, so its second try was let in. It took a log that fits in one datagram.

**Cause.** There were two rules of who may read. The archive's asked whether a guest had lapsed, and the herald's did not. The member who woke had met the guest under the
old invite, and once it had caught up it answered the guest's comparison of logs with all that the guest lacked.

**Fix.** `Ledger::may_read` is the one rule, for answers, news and snapshots. A farewell goes to someone who has just lost that right, so it asks whether the member was
in the call since the replacement: the kick of a lapsed guest would otherwise have sent it the log.

**Two more.**

- Snapshots did not say who had come and gone since the replacement, so a host that started from one refused such a guest if it had only an earlier invite. They now end in that list, unless it is empty.
  It is filled when a member goes, so those who are present in an older snapshot are covered too. A guest who had already gone by then still has to show the secret.
- The host judged a kick while a leave or an expiry was uncommitted. If that removed the new holder of the target's former name, a kick that had seemed void was
  accepted, with no new code after it. Both now count in `bears_on_orders`.

**Tests.** `ReplacedInvite.IsNotToldToAGuestWhoHadSaidGoodbyeByAMemberThatSlept`, `ReplacedInvite.IsNotAskedOfAGuestWhoCameBackSinceByAHostThatStartedFromASnapshot` and
`DelayedKick.ThatALeaveMakesValidChangesTheInvite`. The rule for farewells has no test of its own.

**Cost.** 8 bytes in a snapshot for each member who has gone since the last replacement. A kick, a replacement or the choice of a stand-in waits for the commit of a leave that is under way.
