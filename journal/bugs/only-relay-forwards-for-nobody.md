# After a kick the only relay forwarded for nobody

**Found by** the simulator's random search, and then shown on real processes.

**How it showed.** Two voters behind symmetric NATs needed a relay to elect a host. The one member who could be that came back, and the call never got a host.

**Cause.** The relay heard of a kick, and from then on served only the members in its own log. That was empty, or ended before the voters joined. It could get a newer one only from a host.

**Fix.** A peer that has not caught up also serves whoever knocks as a member: a knock names the join that it replaces, and a stranger has none. Voters knock as soon as they have lost their host.
The banned are stopped earlier, at the link.

**Rejected.** Forwarding for everyone of whom the peer is unsure. That would relay for a kicked person under a new identity, and would still not give a restarted voter the others' cards.

**Test.** `OnlyRelay.ThatReturnsAfterAKickLetsTheVotersElect`, with an old folder and an empty one.

**Cost.** Altered software can make that claim falsely, and get cards and relaying from a peer until that has caught up. It gets no events or media.
