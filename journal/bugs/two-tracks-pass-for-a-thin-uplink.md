# A new connection's two tracks pass for a thin uplink

**Found by** playing `TabsMeet.TheTalkerIsHeardAndSeenThroughLossAndTheHostsCrash` on other seeds. It failed on 18 of 100, and on 8 of 60 with no loss.

**How it showed.** On a network with no limit, the call advised cameras to send 32 to 60 kbit/s and withheld them from listeners, for up to 6 s.

**Cause.** A connection begins with no stock of blanks and two tracks, which bring 100 a second at Firefox's pace. A feed that opens at once needs more.
Its datagrams were numbered and stamped, and then waited up to 320 ms in the carrier or were dropped there. So the sender found a thin path, and the receiver
a thin downlink. The ticket that would have added tracks had to pass the same full queue, and was often dropped for seconds.

**Fix.** The pacer now asks the carrier. Video waits with its sender while there is no blank, at most six other datagrams wait in the carrier, and none is sealed
only to be dropped. A ticket for a full connection also goes by way of the rendezvous.

| change, each on top of the last | seeds of 100 with a squeezed camera | with the story failing |
| --- | --- | --- |
| Video waits with its sender, and an empty stock adds tracks | 24 | 3 of 60 |
| Six datagrams wait, not 32 | 25, since the drops now passed for a flooded downlink | 6 |
| Nothing is sealed that would be dropped, and tickets go round | 0 | 0 |

Eight tracks from the start hid the bug too, but resting tracks cost CPU and memory on every link.

**Test.** `NewConnections.AreNotTakenForAThinLinkWhileTheyHaveTwoTracks`.
