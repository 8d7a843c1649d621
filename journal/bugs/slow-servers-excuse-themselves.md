# In a swarm, servers that were too slow excused every call without a host

**Found by** a review of the checker's excuses.

**Cause.** A machine that is killed or cut off from outside shows only by its silence, and no host is owed while two servers are silent. The probes went to the servers themselves, so a hung or overloaded one passed for a lost machine.

**Fix.** The swarm's own process on that machine answers the probes. If the whole machine is overloaded, that process is late too, and the run says `OVERLOAD`.

**Test.** `test_servers_that_hang_on_a_living_machine_excuse_nothing`. With 0.5.0, three servers stood still for 16 s and nobody counted as orphaned.

**Cost.** None.
