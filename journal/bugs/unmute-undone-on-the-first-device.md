# An unmute was undone on the member's first device

**Found by** independent testing of the core on real processes.

**How it showed.** Bo was muted on a laptop, left, joined from a phone with a new identity, and was unmuted there. Back on the laptop Bo was not heard, though the
last order for that name was an unmute.

**Cause.** A mute is copied to the next holder of the name, and the unmute cleared only that copy.

**Fix.** An unmute also lists those who have left muted under that name, or one like it, and frees them. The author makes the list, because no verdict may depend on which
names look alike. A stand-in's list frees no moderator.

**Rejected.** Clearing the mute at the door when a later holder of the name is not muted. A kick breaks the chain of copies, so that would have lifted mutes that nobody had lifted.

**Test.** `Orders.AnUnmuteHoldsOnEveryDeviceThatHadTheName`.

**Cost.** An unmute frees at most seven earlier identities. Any others stay muted until they are back and unmuted.
