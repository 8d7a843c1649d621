# A talker with long packets was never named

**Found by** independent testing with real encoders and players.

**How it showed.** ffmpeg sends G.711 from a file in bursts 256 ms apart. That member was heard, but never in
`speakers`.

**Cause.** A turn began with three packets, each within 130 ms of the last.

**Fix.** A turn begins with 60 ms of sound. A listener does not know a packet's length, so `Turn` now sees the quiet
packets too, and counts the time between two loud ones that no quiet one parts, up to 600 ms.

**Tests.** `Rooms.ATalkerMaySendLongPackets` in `tests/media_core/noise_floor_test.cpp`, with `ClicksAreNoTurn`.

**Cost.** A sound within a single packet still begins no turn. From a sender that sends nothing at all between them, two
clicks within 600 ms count as one.
