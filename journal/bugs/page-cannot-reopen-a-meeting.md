# A page cannot reopen a meeting (open)

**Found by** a test from outside, which started the server again with an empty state folder.

**How it showed.** The page said that it keeps trying, and its details said that a moderator can reopen the call. The moderator's page has
no way to do that, so the link never worked again.

**Cause.** `src/room/message.cpp` has no `reopen` request, and the view does not say when one is needed.

**Not fixed.** The view needs the obstacle as a field, so that the page can show a button. The same field would let the page put
"the invite was replaced" in its notice. A guest with a replaced link who comes while nobody is there finds that only under Details.

**Test.** None yet. [browser.md](../../docs/browser.md#limits) lists it as a limit.
