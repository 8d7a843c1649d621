# After rendezvous were added, the first invite needed its first server

**Found by** independent testing of the operator's tools. It is a hole in [an earlier fix](added-rendezvous.md).

**How it showed.** An invite names A and B. The founder adds four servers, and A stops. In 14 calls of 24 a newcomer with that invite was told that the call had ended, though B was up.

**Cause.** The first server of the list held every call for the sake of shorter invites, but none stood in for it.

**Fix.** The first that answers holds it. Those before it are still tried.

An independent test of that found a second hole: this server had only the slow refresh, so after its restart such a newcomer waited up to 13 s. The first anchor now refreshes it at the quick rate.

**Test.** `Holders.IncludeTheFirstOfTheListThatAnswers` failed with one dead server and with two, and on the rate with none.

**A third hole.** Anchors shared the servers out by their own lists. Where a guest still had the shorter one, each could leave the first server to the other, and a newcomer waited 7 to 11 s after its restart.
Having the first anchor refresh it as well as its own share would double the load on the busiest server. Now the first anchor has the first server and no other, and the second has the rest, so each server still has one.
The test is `AddedServers.TheFirstRefillsQuicklyThoughAnAnchorHasAShorterList`. A member who is alone refreshes only the first server quickly, which every invite names.

**Cost.** With three servers, a third of calls send the first one a request more every 3.2 s: by reckoning, 3,300 more a second for 40,000 calls. While it is down, the second takes its part.
