# A page keeps only one server's TURN

**Found by** a test from outside, of three servers with TURN.

**How it showed.** A guest whose office blocks UDP stayed out once the machine that relayed for it had died.

**Cause.** Each server's welcome replaced the TURN server of the one before.

**Fix.** The page keeps each server's latest offer, and gives the browser all of them.

**Test.** `APagesServers.EachOfferTheirOwnTurnWithItsLatestPassword`.

**Cost.** A relayed connection takes an allocation at each TURN server while it is being made.
