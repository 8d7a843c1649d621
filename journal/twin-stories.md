# What no program can tell from a harmless case

Each of these looks, to those who must decide, like a case that needs the opposite answer. The test or entry that is named shows that. None is a fix.

- A lone server loses what no present member holds, and undoes a kick if it is rolled back in place. It trusts the reopener of a call with no owner once it is empty: `TwinStories.*`.
- A server cannot tell a long stop from a date that is ahead, so it [counts neither](proven-time.md) until its operator states the length.
- Under `members`, one who returns waits for events that only those who have left hold, since they may come back: `AMemberGetsInThoughOnlyThoseWhoLeftHoldWhatItMissed`.
- An outsider splits a meeting that has been offline for 30 s: `AnOutsiderCannotTellMembersWhoAreOfflineFromMembersWhoHaveGone`.
- A hand that went up out of everyone's reach shows after those that were acknowledged meanwhile: `NobodyCanTellWhetherOneWhoIsCutOffHasRaisedAHand`.
- A meeting of 0.5.0 with no event for 30 s leaves the same records as one that has lapsed. Within six hours the upgrade keeps its mutes, but gives latecomers none of its chat. [The journal](bugs/upgrade-ends-a-meeting.md) lists what those files hold.
- With every server down, one who moves is lost to members who are all behind NATs: `MembersBehindNatsCannotTellItFromADeath`.
- A still screen that changed out of reach waits for a keyframe if there is no host and a member has vanished: `ASlideFromAnOutageStaysPrivate*`.
- A visitor whose page has gone stays in the lobby for 28 s, as in `OneWhoIsCutOffWhileItWaitsSaysSoAndKeepsItsPlace`.
- While a moderator is away in an outage, a stored line may have been deleted, so whoever lacks it gets no more chat until the servers return: `HandOnAMissedLineInAnOutageOnlyWhileTheyHearEveryModerator`.
- Under `members`, a kicked person who calls after everyone vanished does not exit until there is a host, since the kick may have been undone: `TellsNoGuestOfAKickThatMembersHaveUndone`.
- A member who restarts in an outage only listens while a guest is missing, who may have stood in and muted it: `AGuestsDeathCannotBeToldFromItsStandingInBeyondASplit`.
- A kicked person hears a member who is cut off with them: `TwoWhoAreCutOffCannotTellAKickFromAnOutage`.
- Under `members`, a meeting that ended while the servers were down is followed only once one of its last voters comes: `CannotTellWhetherTheOthersWroteOnInAnOutage`.
- Under `members`, one of three who naps for 2 s lends the servers its seat. If another dies before it has that back, events need the servers: `ANapCannotBeToldFromADeath`.
- Under `members`, a death and a restart within 3 s, or in an outage, leave the call waiting for the dead voter: `TwoDisksOfThreeDoNotResumeEvenIfEveryOtherMemberAgreesWithThem`.
- A newcomer who cannot reach a guest who hosts alone waits for a third member: `CannotTellWhoseNetworkIsAtFault`.
- Events wait for all three servers if a second loses power within a minute of the first, or fails later and only the first returns: `TwoStories`.
- A moved server's old machine is not fenced if it holds a partner's pledge, and that partner's disk is set back to before the move. That is two old disks at once: `AnOldMachineAndAPartnersOldDiskCannotTellAMoveFromAReboot`. [A lease](serving-on-proof.md#a-pledge-is-now-a-lease) has since ended this.
- A moderator who reopens a call at a server that has gone on alone under a new key forks it, if the former partners still serve it out of reach: `ASplit`.
