# A far listener stayed `disconnected` after one slow spell

**Found by** a test from outside, of the fix in 65a98f40.

**How it showed.** Speech normally came 0.5 s old. After 7 s in which it was over a second old, the listener heard every packet again, and said `disconnected` for as long as the talk went on.

**Cause.** Once speech had been stale, only speech under 400 ms old ended that, and this path never had any.

**Fix.** It also ends after 3 s in which no speech was a second old. A few rough ages still do not end it.

**Tests.** `LateSpeechTest.*`. **Cost.** None was measured.
