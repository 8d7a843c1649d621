# Minutes lack a mute or removal that took effect in an outage

**Found by** a test from outside, of the page.

**How it showed.** If the outage outlasted the meeting, the minutes had its unsaved chat but none of its orders.

**Cause.** Only chat was noted ahead of the log.

**Fix.** Whoever a waiting order holds back gets an undated line, which gives way to the logged mute or kick. It names no author, since the event does not.

**Test.** `MinutesTest.TellOfAnOrderThatTookEffectUntilItIsSaved`. The library's `kMembers` now carries those names.
