# Last words filled a rendezvous below its limit

**Found by** independent testing of the fix that keeps words for copies at more anchors, which caused it.

**How it showed.** At `--max-calls 100`, with 92 pairs that had replaced their invites, one to five of six new calls were told that the server was full.

**Cause.** Both members of such a pair keep a word, each in a visitor's room. So the pair took three rooms, and a server has two for each call.

**Fix.** Calls and visitors have a count of rooms each.

**What failed.** At first visitors had only the rooms that calls left free. An independent test then showed 86 such pairs, at `--max-calls 90`, leaving no room for the enquiry of `start`, which returned to its last call for want of an answer.

**Test.** `HoldsAllItsCallsThoughVisitorsHaveTakenEveryRoomThatTheyMay` and `HasRoomForAnEnquiryBesideTheWordsOfEveryPair`, which failed before.

The same check found that giving every test device a beacon had left the word in a run's own place untested: with it switched off, all 190 access tests passed. The stories of copies now run both ways.

**Cost.** A server can hold five rooms for each call, where it held two.
