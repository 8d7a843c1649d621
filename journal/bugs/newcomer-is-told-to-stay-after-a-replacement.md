# A newcomer that raced with `replace_invite` was told to stay

**Found by** independent testing of invites, as a lead. A sweep of the newcomer's start in steps of 10 ms reproduced it.

**How it showed.** A newcomer whose invite was replaced 30 to 40 ms after it started said that the others had stopped, and that it should stay until they came back.
One behind a symmetric NAT blamed its NAT for the first 10 s.

**Cause.** A member greets whoever the rendezvous introduces, and drops that link if the invite changes before the answer. The newcomer took the greeting for having been in the call.
And a member that it had once been shown counted for 10 s, though every server had since answered with an empty list.

**Fix.** A peer has had company only once a probe of its own was answered. When every server shows nobody, a sighting counts for 3 s.

**Tests.** `ANewcomer.ThatRacesWithAReplacementGetsInOrIsToldOfIt` and `Finding.ANewcomerBlamesNoNatOnceTheInviteIsReplaced`.

**Cost.** None.
