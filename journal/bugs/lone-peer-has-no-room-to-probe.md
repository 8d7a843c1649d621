# A peer that heard nobody had no room to probe

**Found by** the random search: seed 107310, call 2279.

**How it showed.** A member behind a symmetric NAT stayed cut off for good after the others had restarted, though several had no NAT and the rendezvous listed them.

**Cause.** Loss had cut its rate to the least. Its audio and control for the dead, and its lookups at the rendezvous, then kept the pacer's queue longer than a probe may join. So it called nobody,
nobody else could get through its NAT, and no receipt came to raise the rate.

**Fix.** While a peer hears nobody, its probes are paced as control.

**Wrong guess.** That links in use took all the probes' turns. Giving overdue links every other turn changed nothing, since no probe was sent at all.

**Test.** `Reaching.APeerThatHearsNobodyCallsThoughWhatItSendsToTheDeadFillsItsUplink`.

**Cost.** On a full uplink, a peer that hears nobody drops more of its audio.
