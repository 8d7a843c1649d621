# A run that is left over with no log waits for ever

**Found by** `RandomFaults.BreakNoPromiseWhileTheKeeperFailsToo`, seed 173, after meetings had got one boundary.

**How it showed.** A member with an empty folder knocked for two minutes, and nobody answered.

**Cause.** Its join was logged, and its meeting ended before it had fetched anything. Such a run is let in only once the log has told it of the end, but
members gave a first snapshot only to runs that were present.

**Fix.** They give one to a run that is left over too.

**Test.** That seed, which CI plays.

**Cost.** None. By reading, such a run starts from the present meeting's snapshot, and is not told of the events before it.
