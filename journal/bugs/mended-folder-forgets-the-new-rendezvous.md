# A mended folder forgot where its call had moved

**Found by** independent testing of [the fix for first invites](first-invite-ignores-the-folders-rendezvous.md) on real processes, 3 of 3.

**How it showed.** The call moves from a dead rendezvous to another. A guest deletes its damaged database, as the manual says, and joins with its first invite. It asked only the dead server.

**Cause.** The folder's servers were added only if it held a log, though `state.call` still names them.

**Fix.** `join` takes them from there if that note is of the same call.

**Beside it.** The given names were looked up before the folder was read, so a name service that was silent about them held up such a join for 10 s. `join` now looks all up together.

**What is left.** An invite holds at most 8 servers, so of more some are dropped, live or not.

**Tests.** `test_the_first_invite_finds_the_call_at_the_rendezvous_that_the_folder_knows[True]` and `test_the_invites_only_name_holds_up_no_join_if_the_folder_knows_another_rendezvous`.

**Cost.** One more small file is read by a `join` with no log.
