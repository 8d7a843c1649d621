# A relay's leave was held though no seat moved

**Found by** independent testing of [the fix for a host and its relay](host-and-its-relay-leave-together.md), which brought it in.

**How it showed.** A voter reached the host only through a member that left, while both stayed. The leave took 3.1 s, and in a call of three the host had not printed it 35 s later. 4 runs in 4.

**Cause.** The host held back the leave of any voter's relay. Nothing unseats such a voter, so the hold ran out, and the relay was then gone with the only path that could commit its leave.

**Fix.** A relay is held only while the host or the voter behind it is going.

**Test.** `LeavingRelay.IsNotHeldForAHostThatStays`.

**Cost.** None. A host that begins to leave after its only relay has gone cannot hand over, as it reaches nobody.
