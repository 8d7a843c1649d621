# Late orders undid newer ones

**Found by** tests from outside.

**How it showed.** A sleeper brought an old `door open`, which undid its author's later lock because she had restarted twice. A late `give_floor` undid a newer limit on speech, and a late title replaced a newer one. A late `door open` also undid the lobby that a newer kick had made, and a late `admit` let in a visitor who had been turned away and had asked again.

**Cause.** The ledger compared an order only with its author's present run, and with other moderators' orders on exactly its subject. Titles had no subject.

**Fix.** The ledger keeps its latest 128 orders in `RecentOrders`, and the table of kinds says what each kind yields to. Members drop a superseded order, and hosts do not store it. Its author uses its number up with an order that falls on nobody, and only then reports it as refused. No verdict changes, so this holds under the rules of 0.6.0.

**Cost.** Up to 4 kB in a snapshot, and a few bytes in each order. A host of 0.6.0 still stores such an order. Until a call has the rules of 0.6.1, an old mute or kick is not held back, because a member of 0.6.0 would obey it for ever.

**Tests.** The tests `LateOrders.UndoNo...` and `LateOrders.AdmitNoVisitor...` in `stories/late_orders_test.cpp`.
