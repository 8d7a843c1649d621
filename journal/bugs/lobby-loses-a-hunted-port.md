# A phone that was sent to the lobby lost the port that it had found

**Found by** the search.

**How it showed.** Once admitted, it took 9 s to get in.

**Cause.** It had met a member just as the door closed. In the lobby it dropped the link and closed its socket, so it needed a second hunt, while the member went on calling the old port.

**Fix.** A socket that has carried a route stays open for as long as its mapping lives.

**Tests.** `DoorBehindANat.APhoneThatWasSentBackToWaitNeedsNoSecondHunt`.

**Cost.** A socket for 30 s after each such link.
