# Waiting orders were dropped although a member held them

**Found by** tests from outside.

**How it showed.** In an outage, a chair kicked a pest, locked the door and left. An archiver, or one guest, stayed and held both orders. When the server was back they were never stored, and the pest walked in.

**Cause.** The archiver logged the chair's goodbye first, which ended the meeting and made the orders lapse. The guest had heard nobody for 30 s, so its first entry as the host began a new meeting, with the same effect.

**Fix.** A host logs no goodbye while it holds an order that it can store. A winner that has been awake, and holds a lasting order of the log's last meeting, only closes the backlog.

**Cost.** Such a meeting goes on in the minutes although its holder was alone for long. A lock still lapses if its only holder slept, or if somebody else began the next meeting first.

**Tests.** `LateOrders.AServiceStoresThemBeforeTheLastPersonsGoodbye` and `ALoneHolder` in `stories/late_orders_test.cpp`.
