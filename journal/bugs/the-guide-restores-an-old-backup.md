# The guide restored an old backup

**Found by** a test from outside.

**How it showed.** The guide took the last folder by name, so the reference's `monday` beat every dated one.

**Cause.** The two pages named backups differently, and the guide trusted the name.

**Fix.** Both pages name a backup by its date. The guide dates any other folder by its store's time. It does not use that time for all, since copying a backup back often resets it.

**Tests.** `test_the_manuals_restore_takes_the_latest_backup_or_changes_nothing`.

**Cost.** None.
