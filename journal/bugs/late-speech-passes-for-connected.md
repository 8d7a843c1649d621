# Listeners said `connected` while all speech came over a second late

**Found by** the stories of [a talker on a thin uplink](talker-floods-its-own-uplink.md).

**Cause.** A feed's age counts from the root. Time on the way there was nobody's to report.

**Fix.** The root measures how long each speaker's audio took to reach it. From over 1 s until it is under 400 ms again, it marks that audio as stale, in a spare bit of each packet's tag. A listener who hears only stale speech
says `disconnected` 5 s after it last had any in time, and names the speaker's uplink. One timely talker is enough to stay `connected`, and a pause of 2 s ends it.

| tried | result |
| --- | --- |
| The age that each packet already carries, with no change of wire | Each hop counts half a round trip. That is half of a queue on the speaker's uplink, and also half of one on the listener's, which delays no audio. Three stories of `LateMedia` raised false alarms |
| The root's mark, with one threshold | The talker's own trials drain its queue to 550 ms now and then, and the state changed ten times in 50 s |
| A threshold of 400 ms | Not built. One member's upload would then tell a whole meeting that it is disconnected, while everyone understands every word |

Audio that stays between 400 ms and 1 s late is therefore still `connected`, as the manual defines that state.

**Test.** `SpeechOverASecondLate.IsNoConnectionForAnyListenerUntilItEnds`, which failed before. The checker's `silent_failure` now also takes such audio as stale.

**Cost.** No bytes.
