# A member who restarted twice in an outage heard nothing while a mute of it waited

**Found by** `search --meetings --seed 9120331 --call 3933`.

**Symptom.** A deputy restarted during an outage. The host added that join to its log, could not commit it, and died. The deputy restarted again while a mute of it waited, and got no media until the servers were back.

**Cause.** Its folder held the join of another run, so it had to rule out that this join had been committed. A witness shows that by saying that the run on the roster has vouched in this outage. That fact was kept in the list of witnesses, which is emptied while a mute waits.

**Fix.** The fact is kept apart from that list. The member listens, and still may not send.

**Test.** `ARestartedMember.ListensInAnOutageThoughAMuteOfItAndItsLastJoinWait`.

**Cost.** None.
