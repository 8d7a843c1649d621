# A far root made everyone's audio late

**Found by** the random search: seed 106152 call 3401 and seed 704 call 4048, in which the root has 300 ms added to its paths. It had been
put down to the checker, since no rule moved the root for delay alone.

**How it showed.** Neighbours heard each other 600 ms late, for as long as the call lasted. A member on a satellite link kept a call that
it had founded, and one that joined took the call over if its uplink was the fastest.

**Cause.** Distance weighed in the choice among successors, and never in whether to hand over.

**Fix.** A root whose shortest round trip is 400 ms hands over after 2.5 s, if its successor reports a neighbour within 200 ms. A member that far
outclasses no nearer root. In 60 calls with a third of the members on such links, audio on time rose from 0.68 to 0.90.

**What failed.** The first version compared the two members' shortest round trips, as the map has them, and handed over at once. Those include
contacts that were never measured, or not since the paths grew longer. So when everyone was far, or became so, the root went from one to the next,
and seven stories failed. Only a contact that is measured and is being heard now counts as a neighbour. The root's own figure had the same flaw:
a dead member's old round trip hid that it was far.

**Tried and undone.** The only near member has no neighbour to report, so a far root stays. In 04aea498 the root also handed over to a member that was 200 ms nearer to it than every other, if each of those reported somebody
200 ms nearer than the root. Independent testing then had two far pairs swap the root every 6 s, for good: each root sees the same figures there. To tell the two apart, a report would have to name its sender's nearest member.

**Left.** `KnownIssue.AFarRootHandsOverToTheOnlyNearMember` is an expected failure. The wait and a transfer over such a path can still pass the checker's 6 s, as in seed 730102 call 455 at 1253f02b.

**Tests.** `AFarMember`. `CatchingUp.ANewcomerDoesNotKeepAskingAHostWhoseAnswersAreLost` needs its far host to stay, so that is now 380 ms away, and was 420.

**Cost.** A moderator cannot keep the root on such a link.
