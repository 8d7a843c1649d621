# A line passes the order before it

**Found by** a check from outside of 439 recorded calls, 262 of which showed it.

**How it showed.** A line sent after `delete_chat` was acknowledged and then deleted, and a kicked guest read the line that followed the kick.

**Cause.** `RequestQueue` numbers orders and chat from two queues, which had independent gates. An order waits for its author's join, for the answer about an unknown name, or for room in a datagram, and chat did not. Unsaved lines had two holes of the same kind. They named only those kicks that had begun to spread, which can be half a second later, and none whose target the author had yet to see.

**Fix.** Requests are numbered in the order of their coming, and an order passes only chat that has no room. A first fix held all chat while any order waited, so that `end` passed the line before it, as a test from outside found. An unsaved line names all of its author's waiting kicks. Behind a kick of an unknown name, it waits until its author has compared logs with a neighbour. To wait for the kick's answer would have let one mistyped name silence a moderator for a whole outage.

**Cost.** Chat behind an order for an unknown name waits two more round trips.

**Tests.** `OwnOrder.*`, `UnsavedOrders.ALineNeverOutrunsTheKickBeforeItAsAnOutageBegins` and `Unsaved.ALineWaitsForAKickOfSomeoneWhomItsAuthorHasNotSeen`.
