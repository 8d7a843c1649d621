# A guest who closed his tab kept the replaced invite

**Found by** a test from outside.

**How it showed.** He opened the old link after `replace_invite`, got in, and was given the new one.

**Cause.** A closed tab is dropped after its goodbye, and the ledger then took it for one that had crashed.

**Fix.** The ledger remembers the goodbye, and such a device is a former guest to hosts and to the keeper.

**Tests.** `Listed.AsLapsedIsAGuestWhoClosedItsTabBeforeANewInvite`.

**Cost.** Goodbyes that release 0.6.0 has put into a snapshot are not known.
