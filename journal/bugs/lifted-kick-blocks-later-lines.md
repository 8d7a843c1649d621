# Someone whose waiting kick is taken back gets no more chat

**Found by** a test from outside, of outages.

**How it showed.** It got no unsaved line from anyone who had written while the kick waited.

**Cause.** Lines are handed on in order, and one that named the kick was withheld for good.

**Fix.** A line is withheld only while all of its author's later ones name the kick too. The target would read it anyway once it is saved. Going by the relay's own list would leak if the relay had missed a second kick.

**Tests.** `ServerDown.OneWhoseKickIsTakenBackGetsChatAgain`.

**Cost.** None.
