# A newcomer obeyed a lost mute for 6 s after everyone else had dropped it

**Found by** the random search: `--seed 90210771 --call 9754`, and calls 503 and 663 of `--pages --council servers --seed 55123`.

**How it showed.** A moderator's mute waits in an outage, and the moderator dies. Someone who joins just after the outage is `connected`, but does not hear that talker, whom the others hear.

**Cause.** Such an order lapses after 6 s of a working host. Each peer counted them from when it was handed the order, and went on handing it to later newcomers.

**Fix.** Whoever hands an order on says how much of that time is spent. The figure is not signed, and counts for nothing while no host works.

**Test.** `Unsaved.ALostMuteEndsForANewcomerWhenItDoesForTheOthers`.

**Cost.** A few bytes in each list of waiting orders.
