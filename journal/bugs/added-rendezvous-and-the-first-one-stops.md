# After rendezvous were added, the first invite needed its first server

**Found by** independent testing of the operator's tools. It is a hole in [an earlier fix](added-rendezvous.md).

**How it showed.** An invite names A and B. The founder adds four servers, and A stops. In 14 calls of 24 a newcomer with that invite was told that the call had ended, though B was up.

**Cause.** The first server of the list held every call for the sake of shorter invites, but none stood in for it.

**Fix.** The first that answers holds it. Those before it are still tried.

An independent test of that found a second hole: this server had only the slow refresh, so after its restart such a newcomer waited up to 13 s. The first anchor now refreshes it at the quick rate.

**Test.** `Holders.IncludeTheFirstOfTheListThatAnswers` failed with one dead server and with two, and on the rate with none.

**Left (open).** Anchors share the servers out by their own lists. Where a guest still has the shorter one, each can leave the first server to the other, and a newcomer waits 7 to 11 s after its restart.
Having the first anchor always refresh it mends that, and was tried. It was not kept: by reckoning it doubles the quick refreshes at the server that is busiest already. `TheFirstServerRefillsQuicklyThoughAnAnchorHasAShorterList` is expected to fail.

**Cost.** With three servers, a third of calls send the first one a request more every 3.2 s: by reckoning, 3,300 more a second for 40,000 calls. While it is down, the second takes its part.
