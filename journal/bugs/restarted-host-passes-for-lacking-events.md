# A member was told to delete its state, though the restarted host had every event

**Found by** independent testing of the log.

**How it showed.** A member was catching up as the host restarted. If the call then had no host for 30 s, it exited with "nobody in the call still has the
events". While skipping existed, it skipped them after 3 s.

**Cause.** A restarted peer knows nothing to be committed, so it answers fetches with nothing. The member still took it for the leader, and a leader's empty answer for "I lack them".

**Fix.** The 30 s run only while a leader is heard, and begin again with any progress, also by the leader's own messages.

**Test.** `Histories.AMemberThatIsCatchingUpOutwaitsARestartOfTheOnlyHolder`.

**Cost.** None.
