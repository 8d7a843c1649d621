# Members who died together looked present for many seconds

**Found by** independent testing on real processes: 3.5 s if 30 died, and over 12 s if 73 did, where 2 s is promised.

**Cause.** A member was silent only after nine hails, and the root sent four hails in each 40 ms, to the first on the roster. Those who were silent already took their share too.

**Fix.** The root [asks for all of them at once](../silent-members.md), down the tree, and concludes by time.

**Test.** `SilentCrowd` kills about 75 of 90, and failed before.
