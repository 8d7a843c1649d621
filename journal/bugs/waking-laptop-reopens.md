# A guest's waking laptop reopens the call over a later meeting

**Found by** a test from outside, of restores.

**How it showed.** The last guest shut his lid. The moderator held another meeting, and the operator restored a backup from before it. The laptop woke and reopened the call unasked, and the moderator was then told of a fork.

**Cause.** A host reopened once everyone on its roster had answered, and a roster of one always has. Nothing asked whether its meeting was still going on.

**Fix.** Only a meeting that is known to be live reopens unasked. At first only the host's own knowledge counted, so its nap stopped a meeting that others had never left. Any member's word now does.

**Cost.** Someone who sits alone through an outage of over 30 s needs a moderator's `reopen`.

**Tests.** `ARestoredServer.IsNotReopenedByALaptopThatWakes`, `ReopeningUnasked.GoesAheadThoughTheHostNappedInTheOutage` and `models/reopening.pml`.
