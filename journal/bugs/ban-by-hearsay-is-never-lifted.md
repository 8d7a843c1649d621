# A ban by hearsay was never lifted

**Found by** independent testing of kicks on real processes.

**How it showed.** A kicked guest came first to the next meeting, hosted alone from its old log, and kicked a member. Its links passed that ban on. The call went on from the moderator's log,
which had no such kick, and the member was told that it was kicked at every try.

**Cause.** Links pass bans on ahead of the log, so that a member who is behind feeds nobody who was kicked. They kept each one for good, and told its target, which ends its program.

**Fix.** A ban that was only heard of still stops all traffic, but tells its target nothing. It ends once the peer has applied all that a working host had committed a second after the rumour came,
and the kick was not among that. A lifted rumour is not believed again, or two members would keep handing it back to each other.

That guest can no longer host at all, since a call goes on only by election. A machine that is restored from a copy still can, and the test uses one.

**Rejected.** Sending the kick's position with the ban, and lifting it when the log passes there. Another branch's log may be far longer than the call's will ever be.

**Test.** `Hearsay.OfAKickThatIsNotInTheLogLocksNobodyOut`.

**Cost.** A kicked member is told so only by members that have applied the kick. A false ban shuts its target out for up to about 3 s.
