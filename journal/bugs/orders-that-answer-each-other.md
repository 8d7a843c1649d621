# Orders that answered each other in an outage were judged out of turn

**Found by** a test of real processes, with three moderators who all heard each other.

**Symptom.** One moderator's unban of another's waiting kick was refused, and the kick landed. After `locked`, `lobby` and `open` from three moderators, the last could be refused as overruled.

**Cause.** Each author offered its own orders to the new host, so an order could be judged before the one that it answered.

**Fix.** An order names the last waiting one on its subject that will take effect. Its author does not offer it while it holds that one, and the host stores what it holds in the order of arrival. An unban of a held kick needs no enquiry.

**Tests.** `OrdersInAnOutage.ThatAnswerEachOtherAreAllStoredInTheOrderInWhichTheyWereGiven` and `WaitingOrders.AnUnbanLiftsAKickThatTwoOtherModeratorsHaveBothGiven`.

**Cost.** A copy of the ledger for each order that answers a waiting one.
