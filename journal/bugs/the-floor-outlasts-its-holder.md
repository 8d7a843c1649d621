# The floor outlasted its holder's visit

**Found by** a test from outside.

**How it showed.** A guest with the floor closed his tab or crashed. Everyone saw an empty floor, yet he was heard at once on his return. It could be given to someone who had left, and a stand-in could give it to himself. The owner's `mute_all` spared a stand-in.

**Cause.** Only a goodbye or a kick ended the floor, and `give_floor` was judged like a mute. `mute_all` took a stand-in for a moderator.

**Fix.** Under the latest rules, only a member on the roster holds the floor. Under earlier ones a run that was dropped keeps it, but no later run does. A first try ended it there too, and in a call of both releases a speaker who came back was then heard only by the old members. The two orders are refused by their author, and under the latest rules by the ledger. A stand-in obeys another's `mute_all`.

**Tests.** `Floor`, four stories under both rules, and `test_the_owners_mute_all_reaches_a_stand_in`.

**Cost.** A speaker who is dropped for 30 s must be given the floor again. In a call of both releases, old members still hear an old program that restarts after it was dropped with the floor, and new ones do not.
