# Listeners said `connected` while all speech came over a second late

**Found by** the stories of [a talker on a thin uplink](talker-floods-its-own-uplink.md).

**Cause.** A feed's age counts from the root. Time on the way there was nobody's to report.

**Fix.** The root measures how long each speaker's audio took to reach it, one way, and passes that on in four spare bits of each packet's tag. A listener adds its feed's age. If all the speech that it hears has been a second old for 2 s,
and none was in time for 5 s, it says `disconnected` and names the speaker's uplink. Any timely speech ends that, and so do 3 s without stale speech.

| tried | result |
| --- | --- |
| The age that each packet already carries, with no change of wire | Each hop counts half a round trip. That is half of a queue on the speaker's uplink, and also half of one on the listener's, which delays no audio. Three stories of `LateMedia` raised false alarms |
| One bit, set from over 1 s until under 400 ms | Landed first. A check from outside showed that one late repair set it for as long as an upload lasted, that a queue on the talker's downlink did too, and that two legs of 750 ms did not |
| A threshold of 400 ms | Not built. One member's upload would then tell a whole meeting that it is disconnected, while everyone understands every word |

Audio that stays between 400 ms and 1 s late is therefore still `connected`, as the manual defines that state.

**Test.** `Speech.*` in `saying_so_test.cpp`. The checker's `silent_failure` now also takes such audio as stale.

**Cost.** No bytes.
