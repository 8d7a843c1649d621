# After rendezvous were added, the first invite needed its first server

**Found by** independent testing of the operator's tools. It is a hole in [an earlier fix](added-rendezvous.md).

**How it showed.** An invite names A and B. The founder adds four servers, and A stops. In 14 calls of 24 a newcomer with that invite was told that the call had ended, though B was up.

**Cause.** The first server of the list held every call for the sake of shorter invites, but none stood in for it.

**Fix.** The first that answers holds it. Those before it are still tried.

**Test.** `Holders.IncludeTheFirstOfTheListThatAnswers` failed with one dead server and with two.

**Cost.** While the first of four or more servers is down, the second takes the slow refresh of every call.
