# A leader with a refused name led for ever

**Found by** independent testing of restarts on real processes.

**How it showed.** A pair crashed, and the host came back under another name. Or the last to leave came to the next meeting under a name that
was kept. It was elected, never joined, and so never hosted. Nobody had a host or media.

**Cause.** The door sent its refusals over the network, and skipped one that was for the leader itself.

**Fix.** The door returns its answer, and the leader takes its own as any member would: it stops, and says why. One case is not refused. "Still in the call under
another name" ends when a host drops the earlier run, and here no other member may be able to host, so the refusal would never end. The leader logs that
`leave` itself, and joins under the new name if that is free.

**Rejected.** Judging the name before standing. A candidate's log may be behind, so it could refuse itself a name that has since been freed. After its first commit it knows.

**Tests.** `Leader.ThatComesBackUnderAnotherNameIsRenamed` and `Leader.ThatAsksForAKeptNameIsRefusedAndGetsInUnderItsOwn`.

**Cost.** A refused leader costs the others one election, or the wait for its folder if they need that.
