# `set_council servers` is acknowledged while members still store the events

**Found by** a test from outside, of what acknowledgements promise.

**How it showed.** With the server out of reach, the order and a later line were acknowledged, and `stats` said `servers`. The line was lost with the members' disks.

**Cause.** The order changes only the policy. The host seats the keeper later, once that answers.

**Fix.** The answer waits until the keeper's sole seat is applied, and is a refusal if a later order changes the policy back first. `stats` names the council that is seated. An order for `members` is still acknowledged at once: it promises seats only to those who can take them, and no event is less safe meanwhile.

**Cost.** The answer takes two more commits.

**Tests.** `ChangeOfCouncil.*`.
