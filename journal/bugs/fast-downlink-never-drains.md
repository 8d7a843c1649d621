# Video did not wait for a queue on a fast downlink

**Found by** the simulator, as a gap of 659 to 1,203 ms after a planned move (`meetings`, seed 60127, `hearing:11`).

**How it showed.** A phone with 15 Mbit/s down had a feed of 9. During its move it got the old feed, the new one and the new one's replay, and then the old one again,
since the queue made it ask for a rollback. The queue stood for a second.

**Cause.** A sender holds its video for the stated queue, plus the time that its datagrams under way will take, less the round trip. A downlink of
10 Mbit/s or more states no rate, so those datagrams took no time. The round trip has the queue in it, so the hold was always negative.

**Fix.** Where no rate is stated, the datagrams under way are taken to last one round trip.

**Test.** `PathLimit.VideoWaitsForAQueueOnADownlinkThatIsTooFastToStateARate`.

**Left.** Such a move still overfills the link for the round trip that the news takes.

**Not a fault of the tree.** In the same call 97% of listeners count as frozen in the calm window. The floor passed to a member whom nobody was watching, whose encoder
was therefore stopped and took 230 ms to start. Keeping every smallest size running would end that, at the cost of every phone's battery, so we left it.
