# A talker's chat never leaves a thin uplink

**Found** by independent testing on real processes behind a shaper.

**Cause.** Audio keeps a pace of 300 kbit/s whatever the controller has measured, so that no false evidence can silence a call. Where audio is more than the link carries, the modem's queue is therefore
always full, and the pacer's priorities mean nothing: a request is one datagram among fifty a second that wait for the same gap. The guest of a pair also lost its seat, since its replies were lost,
and then the host's chat waited too. On virtual time, with uplinks of 64 to 150 kbit/s, lines waited for over 30 s.

**Fix.** While events wait behind a thin uplink that is full, its media pauses, and the request is offered in the pause. The same lines now take 2 to 4 s, and at worst 8 s with 128 kbit/s of audio on a link of 64.

**What failed.** A fixed pause of 200 ms mended larger calls, but a guest of two needs several round trips to win back its seat. So pauses grow with the wait, to 800 ms. To lower audio's least pace
to the measured rate was not tried: under 100 kbit/s the controller measures nothing.

**The same queue also starved the talker.** Ten renewals in a row could be lost, so that its parent freed its slot, and its asks for a new one were lost too. Over 300 seeds of the story with
a queue of 100 ms, the talker heard nothing for 6 s in 15. Media now also pauses once such a peer has had no feed for a second, and none of the 300 does. One line in those 300 calls takes over 6 s, before and after.

**Tests.** `tests/stories/choked_chat_test.cpp`.

**Cost.** Audio from such a link, which is late or partly lost already, has those gaps. No other peer pauses.

**Left.** That audio still stands in the modem's queue. Behind a queue of a second it is late for everyone, who do not say so.
