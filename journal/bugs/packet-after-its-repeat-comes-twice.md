# A screen's packet that came after its own repeat was delivered twice

**Found by** the random lectures, in 6 of 1,500, and by independent testing on real processes, where a presenter that had hung and been restarted sent a slide at once.

**How it showed.** A presenter who was the root stalled for 250 ms, and lost the role. Viewers got the frames of that moment twice.

**Cause.** The viewers asked for the screen, and its repeat reached them before the new root had replayed the packets themselves. Only a repeat was compared with what had been delivered.

**Fix.** So is a packet whose number is below that of a repeat.

**Test.** `Overtaken/RandomLecture`.

**Cost.** A look-up for each such packet.
