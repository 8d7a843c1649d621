# A kick banned someone who once had the name

**Found by** independent testing of [the fix that made an order name a member](order-falls-on-the-wrong-person.md), on real processes. That fix caused it.

**How it showed.** A guest renamed from sam to max. Later a new sam joined while the moderator was offline, and she kicked sam. Max was banned, sam stayed, and the kick was acknowledged.

**Cause.** The author settled on the name's last holder in a ledger that was behind. The guard against a name that has passed on looked only at the target's latest name.

**Fix.** If the name is a former one, the author first sends an entry that falls on nobody. Its verdict shows that the ledger has all that was committed when the order was given. The order
follows if the name still leads to the same member, and is refused if not. Orders that waited in the queue are checked likewise. And every peer refuses an order whose target was renamed
without its author seeing it, or whose exact name another present member has.

**Rejected.** Sending the order by name first. That kicks the new sam, who may be a stranger to a moderator who meant the old one. Nothing tells the two cases apart, so both are refused.

**A first try** asked ahead for everyone who had left. A test of the log showed that a kick then no longer reached its author's own log at once. It was needless too, since a join notes whose latest name it takes.

**Tests.** `Aiming.Spares*` in `tests/access`.

**Cost.** An order through a former name takes two round trips and two entries. Later orders of its author wait for the first to be committed. An order that a rename overtakes must be given again,
even if nobody took the name: the ledger cannot tell, as it may not compare look-alikes.
