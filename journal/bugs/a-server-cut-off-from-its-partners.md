# A server that is cut off from its partners stops calls

**Found by** a test from outside, of three servers. The form with one server dead was known from the design.

**How it showed.** The nearest server alone had a dead host's last line, and won every vote with it, though no other could fetch it. And with one server dead and the other two apart, a call that one of them lagged on waited.

**Cause.** A server copied only directly from another.

**Fix.** It also sends its fetches for a silent partner to the call's host, which passes the sealed datagrams on. The host could not supply the items itself, since it may not read all their text. After 2 s a [pledge](../pledges.md) also keeps the lone server's vote from counting.

**Test.** `SickServer.LetsAnotherMemberHost` and `TwoServersApart`.

**Cost.** The host's link carries what the server lacks of that call.
