# A muted guest stood in before a newcomer who had caught up

**Found by** independent testing of the fix for a lagging moderator, which brought it in.

**How it showed.** The moderator left half a second after the only unmuted guest had joined. A muted guest stood in, and unmuted itself. 5 runs in 5 on loopback.

**Cause.** The host asks a member without a seat how far it has got only every 2 s, and the first answer can be from before its join. So a newcomer ranked as one who cannot catch up.

**Fix.** A guest lags only if its join was committed at least 3 s ago. If one that really lags is chosen sooner, it is replaced after 10 s, like any stand-in who does not attend.

**Rejected.** Judging only the sitting stand-in. Two who lag would then replace each other for ever.

**Test.** `LaggingModerator.ANewcomerDoesNotPassForOneThatLagsBesideMutedGuests`.

**Cost.** None.
