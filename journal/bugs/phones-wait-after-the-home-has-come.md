# Two phones go on waiting after the home laptop has come

**Found** by independent testing behind NATs.

**Cause.** With one rendezvous nobody knows its kind of NAT, so two phones that come early hunt each other, which cannot succeed. That takes 1,536 of the 1,700 mappings that a peer may make in 30 s, and is
repeated. When the laptop came they had too few left to open their 256 sockets for it. [The earlier fix](phones-hunting-each-other.md) helps only once a home is there and knows its kind.

**Fix.** A lone hunt between two peers of unknown kind, and any repeat, leaves enough for one more. Of 40 meetings whose phones had waited 3 to 45 s, 35 took over 6 s before, and 7 do now.

**Test.** `PortHunt.TwoPhonesThatHaveHuntedEachOtherCanStillMeetAHome`.

**Cost.** With one rendezvous, a hunt has 1,028 tries and not 1,280, so one in 60 finds nothing, and not one in 160.

**Left.** A wait of about 30 s where the laptop's own budget does not last for both phones, or where three or more phones have hunted each other. A second rendezvous address avoids all this.

**Since then.** A first path takes 512 sockets and one anchor at a time, and about one wait in 100 is left, as a limit. [The design](../port-hunts.md#making-the-anchors-mappings-last) has the figures.
