# Newcomers with only IPv6 stayed out

**Found by** independent testing of address families.

**How it showed.** In three ways: no anchor had IPv6, though another member did; the call was held only by IPv4 rendezvous;
or private IPv6 addresses had pushed the public one off the card.

**Cause.** Anchors, holders and a card's addresses were each chosen as if everyone reached everything.

**Fix.** The last anchor's place goes to a member of a family that the others lack. A call is also held by one rendezvous of
each family. Public IPv6 addresses go on the card before private ones.

**Test.** Three tests in `tests/network/test_reach.py`, which each failed before.

**Cost.** A call whose rendezvous are of both families may refresh at a third.
