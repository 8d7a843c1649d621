# A server that was restored needlessly could overrule two live ones

**Found by** a test from outside, of restores.

**How it showed.** An operator restored one of three servers to go on alone, though the other two were serving. One reopening there dismissed the pair, with all that they had stored since.

**Cause.** The lone server heard its former partners every half second, and ignored them until it had a host.

**Fix.** It reads their datagrams. If both say that they serve together, and no call has had a host there yet, it exits and says how to rejoin them.

**What is left.** Across a full split both sides go on. The lone server sees two dead partners, and has the operator's word. The pair sees one dead partner, and must go on too. Members with the pair's later events are told of the fork, and keep them.

**Test.** `Vouching.TwoThatReturnStopForOneThatWentOnAlone`. `ASplit.*` shows what is left.

**Cost.** To shrink three servers to one, stop the other two first.
