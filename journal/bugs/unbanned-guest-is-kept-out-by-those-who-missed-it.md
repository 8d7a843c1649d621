# An unbanned guest is kept out by those who missed the unban

**Found by** reading, and by a test from outside under random load.

**How it showed.** While the servers were down, the guest got no link to a member who had missed its unban. Under `members`, a server that had missed it told the guest `kicked`, which ended its program.

**Cause.** Only the log lifted a ban, and the guest might be the only one with that log. The keeper's list was believed after 700 ms with no host, though voters acknowledge without it.

**Fix.** While it knows no host, the guest greets with the moderator's signed unban. A member that lacks that very order opens the link for 4 s, gives it no media or event, and fetches the log. Under `members`, the keeper's ban counts only if a host has written to it since the guest began to ask, or its log ends with the meeting.

**Cost.** Under `members`, a kicked person who calls after everyone vanished waits, with the reason, until there is a host. Servers tell a banned person whether the call had a host in the last 30 s.

**Tests.** `Unban.HoldsInAnOutageForAMemberThatSleptThroughIt` and `StaleKeeper.TellsNoGuestOfAKickThatMembersHaveUndone`. `Unban.OpensNoLinkInAnOutageAfterAnotherKickThatItsTargetMissed` guards the other side.
