# An admitted visitor behind a symmetric NAT takes 20 s to get in

**Found by** the random search.

**How it showed.** In a call with no public address, it said `disconnected` long after its admission.

**Cause.** A hunt for ports needs several cards from one member. A visitor gets one only by a knock, and each knock went to a random member.

**Fix.** Once an offer has led to no link, it knocks at every listed member. The two visitors of that call were then in after 2 and 3 s. Having members drop their own links to whoever waits was tried too, and made it 7 and 8 s.

**Cost.** Up to five times the letters, for a visitor who is admitted and still has no link after 800 ms.

**Tests.** Call 69 of `Search.ASeededSliceHoldsThemWhereTheServersKeepTheLog`, as it then ran. It has no story of its own.
