# A replayed screen had the extension ids of before

**Found by** independent testing of the library, and the empty lists by reading.

**How it showed.** After `accept_extensions`, `replay_screen` gave a still slide's rotation under its earlier id, which by then meant something else. And an empty list,
accepted or declared, counted as no call at all, so extensions passed that the header says are removed.

**Cause.** Packets were numbered as they arrived, and then kept. Empty stood for "not declared".

**Fix.** They are kept as they crossed the call, and numbered as they go to the listener. So are those that wait for their speaker's name. "Not declared" has a value of its own.

**Tests.** `Library.AReplayedScreenHasTheIdsThatAreAcceptedByThen` and `.AnEmptyListOfExtensionsAtEitherEndLetsNoneThrough`, which failed before.

**Cost.** A packet with named extensions is numbered twice, once for the single port and once by name. That was not measured.
