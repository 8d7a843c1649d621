# With one slow disk, the host's role and the root chase each other

**Found** by independent testing: after one transfer to a guest whose syncs take 3.5 s, there was a new term every 7 s, and no line was acknowledged.

**Cause.** A root that has not become the host in 6 s gives the root back. The election took longer than that, so the two roles changed places, and
each then set out after the other again.

**Fix.** The root is not given back while a later term has begun than the last host's.

**Test.** `Transfer.DoesNotSendTheRootBackWhileTheHostsRoleIsOnItsWay`.

**Cost.** None.
