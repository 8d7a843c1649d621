# The floor outlasted its holder's visit

**Found by** a test from outside.

**How it showed.** A guest with the floor closed his tab or crashed. Everyone saw an empty floor, yet he was heard at once on his return. It could be given to someone who had left, and a stand-in could give it to himself. The owner's `mute_all` spared a stand-in.

**Cause.** Only a goodbye or a kick ended the floor, and `give_floor` was judged like a mute. `mute_all` took a stand-in for a moderator.

**Fix.** Only a member on the roster holds the floor. No index depends on it, so that holds under either rules. The two orders are refused by their author, and under the latest rules by the ledger. A stand-in obeys another's `mute_all`.

**Tests.** `Floor`, three stories under both rules, and `test_the_owners_mute_all_reaches_a_stand_in`.

**Cost.** A speaker who is dropped for 30 s must be given the floor again.
