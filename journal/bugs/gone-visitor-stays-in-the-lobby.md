# A visitor whose page has gone stays in the lobby (open)

**Found** by using the page from outside.

**How it showed.** The chair saw the name, with Admit, for 28 s more.

**Cause.** A closed tab says no goodbye, so the host sees what it sees of a visitor who is cut off, and that one keeps its place for 30 s.

**Tried.** Dropping a visitor after 12 s. That failed `Door.OneWhoIsCutOffWhileItWaitsSaysSoAndKeepsItsPlace` and `.ALockDoesNotKeepOutOneWhoWasAdmittedAndThenOfflineForLong`, and a lost place is the greater harm. A goodbye that the page leaves with the server, for when its WebSocket is closed in good order, is untried.
