# A member who missed a deletion hears nothing after a restart in an outage

**Found by** a test from outside, of outages.

**How it showed.** It stayed silent until the servers were back.

**Cause.** Members gave no entry at all to one who was behind a deletion, and re-entry needs the whole log.

**Fix.** They send deleted lines without their text, as the keeper does.

**Cost.** None.

**Tests.** `StaleMembers.OneWhoMissedADeletionAndRestartsInAnOutageHearsTheCall`.
