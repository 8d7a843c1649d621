# A guest who missed "Mute everyone" is heard on its return

**Found** by a test from outside.

**How it showed.** Up to half a second of a returning guest's sound was heard before it had caught up with the log.

**Cause.** Only its target acted on a mute of the microphone.

**Fix.** The root takes a run's sound only with its pledge to have applied that order, as it already did for a full mute.

**Test.** `MissedOrders.AGuestWhoMissedAMuteOfMicrophonesIsNotHeardUntilItKnows`, which failed before.

**Cost.** After such an order, that run's sound carries a pledge of a few bytes on its way to the root.
