# Hands that were raised in an outage change their order

**Found by** a test from outside, of outages.

**How it showed.** Five hands went up 1.5 s apart, and showed in another order once the server was back.

**Cause.** A new host logged them as their repeats arrived.

**Fix.** A request says how long its hand has waited. The host gathers late hands for 600 ms, and logs the oldest first. A first version gathered anew for each raise of one author, so ten toggles held its chat for 7 s, as a test from outside found. A second held only the last raise, so a hand that was raised twice jumped the queue. The author now names the raise that counts. A host that sits through the outage logs no hand until it ends, since a member who has restarted can offer none before. So the events still give the order, for programs and the minutes. A hand whose member was cut off comes after those that were acknowledged meanwhile, since the host could not know of it.

**Cost.** Such hands show 600 ms later.

**Tests.** `HandsThatWaited.ShowInTheOrderOfRaising` and `ServerDown.AHand*`.
