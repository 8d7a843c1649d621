# An acknowledged admission is undone by an outage or a lock

**Found by** a test from outside, of the lobby under faults.

**How it showed.** After an outage of over 30 s, a visitor whose `admit` was acknowledged was back in the lobby, or no longer listed. And after "admit all, then lock", a visitor who had lost one datagram was told that the meeting is locked.

**Cause.** Knocks come only through the servers, but the host counted an outage as the visitor's silence, and logged its going behind the admission. The keeper learns of an admission only with the join, and a visitor believed its word of the lock before any member's offer had come.

**Fix.** The host counts silence only while it hears the servers, and logs nothing about a visitor whose answer is on its way. One who has waited believes the keeper's lock only after hearing it for 20 s, in which any member answers its knock. A test from outside found two faults in the first fix: time offline counted towards those 20 s, and a server that passed knocks but had lost the call counted as unheard.

**Cost.** If the door is locked and everyone leaves at once, a visitor learns of the lock 20 s later.

**Tests.** `Door.ALongOutageCostsNoVisitorItsPlaceOrItsAdmission` and `.ALockKeepsNobodyOutWhoWasAdmittedBeforeIt`.
