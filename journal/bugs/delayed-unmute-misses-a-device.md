# A delayed unmute missed the member's other device

**Found by** independent testing of moderation on real processes.

**How it showed.** While an unmute was on its way, Bo tried a phone with a new identity and went back to the laptop. The unmute was acknowledged, and the phone stayed muted.

**Cause.** Only the author listed those who share the mute, from a ledger that did not know of the phone.

**Fix.** Every peer also frees all who have left under exactly that name. An unmute of a name that its author has not seen waits until the author can make the list.

**Still open.** If the unseen device's name only looks alike, it stays muted until it is unmuted again. The ledger may not compare look-alikes, since peers could differ on them. A round trip before
every unmute would narrow the gap and not close it.

**Tests.** `DelayedUnmute.FreesADeviceThatItsAuthorHasNotSeen`, and `KnownIssueOfUnmutes.ADelayedOneFreesAnUnseenDeviceWithALookAlikeName`.

**Cost.** An unmute goes through all accounts. One for an unseen name takes two round trips.
