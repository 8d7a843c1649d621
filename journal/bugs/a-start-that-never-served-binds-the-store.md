# A start that never served bound the store for good

**Found by** two tests from outside.

**How it showed.** A replacement that was started before its key was copied refused the right key, and advised `--restore`, which stopped every call of the sound group. A lone server that was started once with `--servers`, even in a start that was refused, could go back only under a new key.

**Cause.** The store noted its key and its place at the start, and the note held whether or not anything had come of it.

**Fix.** A store with no calls begins afresh under another key, and one of three is no longer advised to restore for a wrong key. A lone server has joined a group only once it has met both partners, since nobody answers before then.

**Cost.** None.

**Tests.** `test_a_replacement_that_started_without_the_key_takes_it_later`, `test_a_refused_start_leaves_a_lone_server_able_to_go_on` and `Growth.CanBeGivenUpUntilBothPartnersHaveBeenMet`.
