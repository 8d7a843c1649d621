# A full rendezvous lost a call that changed its invite

**Found by** independent testing of the rendezvous, as a lead, and reproduced on virtual time.

**How it showed.** On a server that held `--max-calls` calls, nobody could join after `replace_invite` for 25 s, and then the call had to win its place against all that were waiting. A kick did the
same if all rooms were taken and a dead anchor was still listed.

**Cause.** A new secret is a new call to the server, and a new code a new room. The old room held the place until it expired.

**Fix.** A withdrawal names the member's next room. The server opens that at once, and if it is full closes the old one in exchange. Only a checked member of a room can give it away, or the
one for whom it was opened while it is still empty, as when two changes come within a round trip. A member repeats these withdrawals whenever it is told that the server is full.

**Rejected.** Closing all rooms of the old call, which would keep the count of calls exact. Anyone can open a room in a call, and could then push the call out.

**Tests.** `FullRendezvous.*`, and `BusyRendezvous.LetsNoStrangerGiveACallsRoomAway` as a guard.

**Cost.** 57 bytes in a withdrawal. On a full server, a member that has missed the replacement and has no link left waits for room, as it did after 25 s before.
