# Former guests with the new invite are kept in the lobby

**Found by** a test from outside, of the door and the invite.

**How it showed.** The chair replaced the invite after two regulars had left. They came first to the next meeting with the new one, and waited for good.

**Cause.** A host lets any former member with the present secret through the door. The keeper treated one from before the new invite as any stranger, so none could host.

**Fix.** The keeper lets in whoever it lists, has not banned, and sees with the present secret.

**Cost.** None.

**Tests.** `KeepersList.LetsAFormerGuestWithTheNewInviteBeginAMeetingPastTheLobby`.
