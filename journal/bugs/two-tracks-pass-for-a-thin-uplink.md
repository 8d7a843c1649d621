# A new connection's two tracks pass for a thin uplink (open)

**Found by** playing `TabsMeet.TheTalkerIsHeardAndSeenThroughLossAndTheHostsCrash` on other seeds. It failed on 18 of 100, and on 8 of 60 with no loss.

**How it showed.** On a network with no limit, the call advised cameras to send 32 to 60 kbit/s and withheld them from listeners, for up to 6 s.
Some sound was lost too.

**Cause.** A connection begins with two carrier tracks, which bring 100 datagrams a second at Firefox's pace. We did not trace how that reaches the
uplink's estimate, but it is the trigger: with `Connection::kFirstTracks` at 8, the story failed in none of 180 runs. Adding tracks at a shortfall
of 30 in place of 120, or at the first datagram that waits, left 7 failures in 180.

**Not fixed.** Resting tracks cost CPU and memory, most of all in Firefox, and eight for every link has not been measured in real browsers.

**Test.** `KnownIssue.ANewConnectionsTwoTracksAreNotTakenForAThinUplink`.
