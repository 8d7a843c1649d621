# A host that resumed gave away a name that was kept

**Found by** independent testing of the door, which looked beside [the lapsed guest](resumed-host-admits-a-lapsed-guest.md) for more that a snapshot decides.

**How it showed.** A guest "sam" leaves. Another person joins as "sam" and is dropped with her lid shut, so the name is kept for her. The voters lose power, and the first sam knocks as they resume.
He was let in, and her program stopped with "the name is taken" when her lid opened. 5 runs in 5.

**Cause.** A knock waits for a namesake's join that the host has yet to apply, unless the name is the knocker's own. That exception took any account of that name, even one that had given the name up.

**Fix.** The exception holds only while the account keeps its name.

**Test.** `ResumedHost.GivesNoFormerGuestANameThatIsKeptForAnotherSinceItsSnapshot` failed at each of its ten timings.

**Cost.** A former guest's knock waits for a namesake's join to be committed.
