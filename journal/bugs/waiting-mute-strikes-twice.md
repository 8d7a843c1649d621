# A mute that waits switches a microphone off twice, or too late

**Found by** a test from outside, of outages.

**How it showed.** A member who had switched on again was switched off by the same order after each restart. And after about ten orders in one outage, further ones struck only, or once more, when the servers were back.

**Cause.** A target knows an order by its author and number. It kept those only in memory, and an author numbered only a datagram of orders.

**Fix.** The folder keeps the last such number of each author. It is written 2 s later, so that a crash in between ends with the microphone off. In an outage every order gets its number, and a datagram of them is offered at a time. Microphone mutes that do not fit one round take turns.

**Tests.** `ServerDown.AMuteThatWaitsStrikesOnlyOnce` and `.EachOfManyMutesStrikesAsItIsGivenAndNotAgainAsItIsSaved`.

**Cost.** A list in the folder's header.
