# What a call's id, a captured card and a split allow (open)

**Found by** the project's own list of what is trusted.

| what happens | cause | why it is still open | expected failure |
| --- | --- | --- | --- |
| Anyone who has seen a call's id can push its members out of the rendezvous, which delays joins | The server cannot read notes, so it cannot tell a member's from a stranger's | Not attempted. Requests would have to be signed under a key that the id is derived from, which is a new version of the rendezvous protocol beside the released one | `RendezvousKnownIssue.StrangersWhoKnowACallsIdDoNotCrowdItsMembersOut` |
| A captured request, sent again from a forged address, makes members probe that address | A seeker is introduced before it has returned its cookie, so that a join takes one round trip | Not attempted. Introducing only proven addresses would close it, for one more round trip in each join | `KnownIssue.ACapturedCardSendsAForgedAddressNoMoreThanItCost` |
| Members who are cut off together go on hearing one of them who is muted or kicked meanwhile | No message reaches them | To them, a split with an order and one without look the same. Only ending the media of every part without a host would obey it. They say `disconnected` | `KnownIssue.AMuteBindsThoseWhoAreCutOffFromIt` |
