# A silent member held back the new rules for ever

**Found by** reading the code, when rolling upgrades were designed. A test from outside then found the opposite fault for services.

**How it showed.** In a room that is always open, somebody has always gone without a goodbye, so the call never got the rules of a later release. An archiver of the earlier release that lost its network for 36 s was not waited for, and was told to upgrade on its return.

**Cause.** The host waited for every person who owed a goodbye, until all orders ended. A service owes none.

**Fix.** It waits for a silent person or service for six hours. It does not wait for one that is known to have the new rules, which a join records once the servers are finalised.

**Tests.** `RaisedRules`, and `Listed.AsOnlySilentIsAServiceThatWasDropped`.

**Cost.** A program of the earlier release that comes back after more than six hours is told to upgrade.
