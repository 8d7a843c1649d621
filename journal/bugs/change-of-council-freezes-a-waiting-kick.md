# A change of council freezes a waiting kick

**Found by** independent testing on real processes, in every run.

**How it showed.** While the server was down, a moderator gave `set_council members` and a kick. Both were acknowledged when it was back. A member that
applied the change while it still held the kick as waiting never had another line acknowledged.

**Cause.** Waiting orders were polled only under the servers' council. So they never ended, and a waiting kick holds chat back.

**Fix.** They are polled under either council. Only the spreading of new ones depends on it.

**Test.** `Unsaved.AKickThatWaitedHoldsNoChatOnceMembersAreTheCouncil`.
