# A member who was coming back waited 5 s for a dead host

**Found by** the random search: `--seed 660113 --call 403` and `--seed 90210771 --call 8021`.

**How it showed.** A member restarts and hears the host, which dies before the join is stored. If nobody else is left to stand, the call has no host for over 6 s.

**Cause.** One word from the host gave the joiner a member's patience of 4 s, which is there so that the deputies stand first. Its own wait of 700 ms came on top.

**Fix.** A peer that has yet to join asks the keeper 1.5 s after the host's last word. The keeper still asks the host before it votes.

**Test.** `HostDiesAtAJoin.AMemberWhoWasComingBackHostsWithinFourSeconds`.

**Cost.** A joiner whom a live host keeps waiting connects to the keeper sooner.
