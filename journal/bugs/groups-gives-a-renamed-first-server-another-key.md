# `groups` gives a renamed first server another key

**Found by** a test from outside. It is not fixed.

**How it shows.** The machine of a group's first server is replaced under a new name. The new server never joins. It used to ask only for "the same key file", which it had.

**Cause.** A group's key is derived from `--key-file` and the name of its first server, and the new machine does not know the former name.

**What was done.** `groups` now says from which name it has derived each key, and that a group which began with another first server needs a partner's `keeper.key` instead. The reference says so too.

**Why no more.** Groups that exist keep their keys, so a new rule for deriving them would not help those. No other part of a group's line lasts either, since lines can be moved or deleted, and a server could then get another group's key. The new machine would have to ask a partner for the former name, and the supervisors have no channel to each other.

**Test.** `test_a_first_server_that_is_replaced_under_a_new_name_gets_its_groups_key` is expected to fail.
