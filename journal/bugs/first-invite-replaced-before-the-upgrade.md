# Nobody looked under an invite that an earlier release had replaced

**Found by** independent testing of the operator's tools, with random series of meetings across an upgrade.

**How it showed.** The call's first invite was replaced under 0.3.0, and once more later. The founder, who had missed both, was never found. Where the one who had missed them
was a voter and the power had failed, the whole call waited.

**Cause.** Releases up to 0.3 logged no first secret, and kept no replaced one in a snapshot. The members' profiles hold them all, but only the newest was handed to the core.

**Fix.** All are handed over. `GuestList::retired_in` fits those that the log lacks into its order, and keeps the last 1,024.

**What remains.** Only a folder that held such a secret knows it. If none of the members who search has one, its holder needs the new invite.

**Test.** `test_a_moderator_is_found_with_a_first_invite_that_was_replaced_before_the_upgrade`, on folders that 0.3.0 wrote.

**Cost.** One more question to the rendezvous, in turn, for each such secret.
