# A line that seems expired keeps a member out during an outage

**Found by** a test from outside, of outages.

**How it showed.** With `--keep-chat-days` and a host whose date was days behind, a restarted member could not catch up.

**Cause.** A member leaves to the keeper any line that seems expired, and no keeper answered.

**Fix.** While no host works, a member on the roster is given every line since its own join, whatever the date.

**Tests.** `Reentry.GetsPastALineThatItsHostDatedDaysAgo`.

**Cost.** In a meeting that outlasts the period, an outage can let a member fetch an expired line that was said in its presence.
