# A server that has missed a deletion hands out the chat (open)

**Found by** a test from outside, of three servers.

**How it shows.** A guest wakes, reaches a server that is cut off from the others, and is shown five lines that were deleted.

**Cause.** A reader takes text from any one server.

**Tried.** The reader held an answer with text until a second server, asked since the read began, had shown no newer log. That ended the case. It also silenced a member who restarts while only one server is up,
so re-entry needs a read without text. With that, the keeper's tests and the stories passed. The change touches every election at three servers, and has yet to be run through the scenarios and the search.

**Test.** `WithholdingAtThree.KnownIssueAServerThatMissedADeletionIsNotBelieved`.
