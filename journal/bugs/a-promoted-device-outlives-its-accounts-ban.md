# A promoted device outlived its account's ban

**Found by** a test from outside.

**How it showed.** A backend banned an account that had been promoted on a laptop and had moved to a phone. The laptop came back with no grant, read the chat and kicked the chair. A demotion missed it too. A promoted laptop that joined without a grant also shed its account, and voted beside the phone.

**Cause.** The ledger kept bans and roles by device, an order by account fell on the last device alone, and a promoted device needed no grant.

**Fix.** A device with an account always needs a grant. The author of a kick or a demotion first signs a demotion of each promoted device of that person, and a ban bars all the others. Hosts and authors do so under either rules. Under the latest, the ledger also refuses an order that would leave a promoted device behind. [A person in the ledger](../a-person-in-the-ledger.md) has the design.

**Tests.** In `People`: `APromotedDeviceOfAnAccountStillNeedsAGrant`, `ABanShutsOutTheirPromotedDeviceEvenAtAnEmptyCall`, `AfterABanTheyAreGuestsOnEveryDevice` and `ADemotionFallsOnTheirPromotedDevice`.

**Cost.** A promoted member with an account needs a grant at each start, with a moderator's link too. If release 0.6.0 gave the order, the servers still take the old device for a moderator until the kick is given again.
