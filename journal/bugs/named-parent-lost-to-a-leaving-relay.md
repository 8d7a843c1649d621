# A member is taken from the parent that it named

**Found** by independent testing of moves. A relay two hops up left, and made the member the heir to its slot, though the named parent was well.

**Cause.** Only the root knew who had named a parent, and a leaving relay plans from the map.

**Fix.** The map carries that, in a spare bit, and such an heir is priced above a slot without video.

Ruling it out altogether was tried first. An existing story showed the price: where both subtrees are full and deep, that leaf is the only heir that keeps
everyone's audio in time. So the choice still gives way there.

**Test.** `NamedParent.IsKeptWhenARelayAboveItLeaves`.

**Cost.** None.
