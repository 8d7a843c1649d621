# A second device made the first a stranger

**Found by** a test from outside.

**How it showed.** The chair looked in from her phone, and her laptop's minutes were gone. A laptop that woke afterwards was never answered, and one that restarted lacked the meetings that it had missed. An archiver skipped a meeting without a word. A promoted chair could not change device, since her own name was kept from her.

**Cause.** The ledger forgot an account's last device, with its request numbers and its right to read, and a replay hid whatever came before the device's latest admission. A name was kept for a device, not for a person.

**Fix.** Under the latest rules an account's last 16 devices are retired, and not forgotten. Under either rules a folder shows all that followed its first join, a run that has been forgotten is told to join again, `--after` reports every index that it skips, and a name is the person's.

**Tests.** `tests/owner/test_people.py`, `People.ALaptopThatWakesAfterAVisitByPhone…` and `PeopleUnderLatestRules`.

**Cost.** Retired devices count toward the 1,024 that a call remembers. Until its rules are raised, a call still forgets them, and they are then given no chat that they missed.
