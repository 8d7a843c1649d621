# A muted guest stood in, unmuted itself and banned another for good

**Found by** independent testing on real processes.

**How it showed.** The chair mutes its only guest and leaves. That guest stands in, unmutes itself, and kicks the next arrival. The chair could not lift the ban.

**Cause.** A mute only lowered a guest's rank among the candidates, no rule looked at whom an unmute frees, and there was no order that ends a ban.

**Fix.** [Undoing orders](../undoing-orders.md) has the design.

**Tests.** `StandIn.IsNeverSomeoneWhoIsMuted`, `StandIn.LosesItsRightsWithTheOrderThatMutesIt` and two of `Moderation` failed before. `Unban` covers the new order.
