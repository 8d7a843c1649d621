# After an upgrade a name was kept for its owner's lost identity

**Found by** independent testing of upgrades on real processes.

**How it showed.** Under 0.1.0 Bo lost a folder, and joined again under the same name once the old run was dropped, which that release allowed. After the upgrade Bo, with
the right folder, was refused for good: the name was kept for a member who was away.

**Cause.** Any dropped account kept its name, even if a later one had held it since.

**Fix.** Among those who are away, only a name's last holder keeps it.

**Test.** `Names.ThatPassedOnInAStoredLogAreNotKeptForTheEarlierHolder`.

**Cost.** None.
