# One full disk of three stops chat and restarts

**Found by** a test from outside, of three servers.

**How it showed.** A large call's chat was refused though two servers had room. A server that restarted beside the full one never answered.

**Cause.** The host took `full` from one report, and likewise gave up office on one server's word that it had forgotten. A starting server waited for rows that its partner could not sync, because replies that were held for those rows named its last run.

**Fix.** Both opinions now need a quorum. A server drops the held replies that name an ended run, so only synced rows need be copied.

**Test.** `SickServer`, a table of nine ailments on each server, and `ThreeServers.OneThatHasForgottenDoesNotUnseatTheHostByItself`.

**Cost.** A write that is being synced as a partner restarts is repeated once.
