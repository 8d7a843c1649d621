# A restart doubles the budget of port hunts (open)

**Found by** tracing a failing call of the search, and then independent testing behind NATs.

**How it shows.** A home that has just met several phones and restarts makes up to 2,866 mappings in 30 s, where the budget is
1,700. A NAT with a small table then answers no newcomer until some lapse.

**Cause.** `PortHunt` counts for one run.

**Not fixed yet.** Beginning a restarted run with part of the budget cannot keep the limit, since the run before may have spent all
of it a moment ago; beginning with none would cost every restart behind such NATs 30 s. The count has to be stored, and handed to
the next run through `PeerConfig`, in the simulator too.

**Test.** `KnownIssue.ARestartStaysWithinTheBudgetOfPortHunts`, an expected failure.
