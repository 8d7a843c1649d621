# The owner's commands mishandled the key and the time limit

**Found by** tests from outside.

**How it showed.** `order` took a group's permission away from the key, so the backend could sign no more grants. `create` with a mistyped path made a new key in silence. A second `give_order` for one call took 57 s, where 33 s are promised.

**Cause.** Any key that was not private was made so. `create` is documented to make a missing key. The wait for an earlier order and the errand each had 30 s.

**Fix.** Only a key that everybody can read is made private. `create` refuses a missing key if the call demands grants, since nobody could sign them, and otherwise says that it has made one. Programs that follow the manual rely on that key being made. One deadline covers the wait and the errand.

**Cost.** A key that was copied under a umask of 027 stays readable by its group.

**Tests.** `test_a_key_stays_shared_with_its_group`, `test_a_mistyped_key_is_noticed` and `test_the_wait_for_an_earlier_order_counts_toward_the_limit`.
