# A server that had missed a deletion handed out the chat

**Found by** a test from outside, of three servers.

**How it showed.** A guest woke, reached a server that was cut off from the others, and was shown five lines that had been deleted.

**Cause.** A reader took text from any one server.

**Fix.** It holds an answer with text until a second server, asked since the read began, has shown no newer log. Otherwise it drops the answer and asks that one. Of any two servers, one has every committed deletion. An answer counts by when it was asked for, since a laptop that wakes finds old ones in its socket.

**What is left.** The lagging server still sends the sealed text, since it cannot know better, so an altered program could show it.

**Tests.** `WithholdingAtThree.AServerThatMissedADeletionIsNotBelieved`.

**Cost.** A read of chat waits for the second nearest server, and gives no chat while only one of three answers.
