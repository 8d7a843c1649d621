# A demoted moderator could reopen the call

**Found by** tests from outside.

**How it showed.** He forced a reopening from a backup that held his demotion, and an acknowledged line was dropped. If the server had a new key, the owner could then neither get in nor take the call back.

**Cause.** His rights were checked only against his own folder, before the gathering. A restored server believed any signed promotion. And everything that takes a call back knew only of kicks.

**Fix.** The gathered draft decides whether the reopener moderates. A restored server does not believe a promotion that its access list has already applied, which also stops programs of release 0.6.0. A candidate therefore shows its latest promotion. A member whose log has demoted the reopener holds out as for a kick, and a moderator names him in the ballot that takes the call back.

**Cost.** A log with a demotion is compared with the keeper's before its member joins, as one with a kick is. A moderator who was promoted twice ranks by the later promotion. A founder who was demoted before the backup and promoted after it needs a receipt from that later time.

**Tests.** `ADemotedModerator.*` and `ADemotedModeratorWhoIsFirst.*` in the stories, and `ARestoredServer.*` in `tests/keeper/authority_test.cpp`.
