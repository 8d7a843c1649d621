# A crash while a call is first sent to the server strands it

**Found by** a test from outside, of upgrades from 0.4.0.

**How it showed.** The last leaver crashed as his old log was being imported. He was then told that the server had lost the call, and as a guest could not reopen it. A new call's creator could be caught in the same way.

**Cause.** His log already named the keeper, so his next run took the call to exist.

**Fix.** A peer whose own first term at the keeper is not known to be committed tries to create the call again.

**Cost.** None.

**Tests.** `ACreatorThatStopsBeforeAnythingIsStored.CreatesTheCallInItsNextRun`.
