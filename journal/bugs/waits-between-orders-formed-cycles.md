# The new waits between orders formed cycles

**Found by** a test from outside that read the change, and then by `RandomPrecedence`. No release had the first three.

**How it showed.**

- A co-chair's order waited behind his hand, and the chair kicked him. The kick and all chat then waited for ever. A waiting `replace_invite` and another moderator's later order did the same, and so did an order of an earlier run that arrived behind its author's later one.
- Under `members`, a mute went unobeyed for 28 s behind a closing. A kick waited as long for its own target's flood and ballot.
- A limit on speech that had been obeyed and lifted in an outage switched a speaker off again when it was stored.
- A closing still passed ballots that waited behind an earlier kick, or behind their voter's limit on chat.

**Cause.** The host left an order to an author from whom it took no orders. An order that no member holds counted every held one as earlier. A member reported its ballot only if nothing held it back.

**Fix.** Every wait now goes by what was known when a request was made. An order waits only for the held orders that its author knew of when giving it, and a closing for every ballot that was cast before it was known. A host awaits neither the ballot nor the orders of a member whose kick waits, and leaves nothing to anyone for over 30 s. A superseded order holds nothing back. Under `members`, orders are handed to the members while a mute waits for requests or ballots. A waiting order lifts a stored limit if both were obeyed while they waited.

**Cost.** After those 30 s, an order passes its author's hand.

**Tests.** `stories/precedence_test.cpp`, and `stories/random_precedence_test.cpp`, which mixes all kinds of request and requires every answer within 20 s.
