# Repeats at a dead server crowd out writes

**Found by** a [load run](../servers-across-machines.md), in which some writes waited 9 s after a server died.

**How it showed.** In simulation, 100 hosts share a link that their heartbeats half fill. After a death the longest write took 474 ms, where 47 is usual.

**Cause.** Every host repeated its heartbeat to the dead server eight times within a second. The losses that this caused made each repeat its other requests for 10 s. That fits the load run, whose slow writes came in the first 12 s. But that run was not repeated, and the simulation never reached 9 s, so this is only its likely cause.

**Fix.** While two servers answer promptly and hold everything, the host repeats itself to the third only twice a second. The longest write now takes 47 ms. On a link that is 87% full it takes 479 ms, and took 1,155.

**Test.** `ThreeServers.ADeathDoesNotMakeHostsCrowdOutTheirOwnWrites`.

**Cost.** The third server may get an item up to half a second later from the host, and meanwhile copies it from a partner.
