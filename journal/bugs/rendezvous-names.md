# One address of a name was tried, and one silent name held up the join

**Found by** independent testing of name lookups.

**How it showed.** A guest whose IPv4 was broken never tried the rendezvous's IPv6 address. A second rendezvous whose name
servers were gone delayed every join by 20 s.

**Cause.** Each lookup gave the same best address. At the start the names were resolved one after another, and all were
awaited.

**Fix.** After three unanswered requests the next lookup moves on to the name's next address, and one that answers is kept.
At the start all names are resolved at once, and the rest get 250 ms after the first. A late one is picked up during the
call.

**What failed, or was rejected.** The first test dropped the guest's incoming IPv4, and passed without the fix: its requests
still arrived, and the host called it over IPv6. It now drops what goes out.

**Test.** `test_a_rendezvous_is_tried_at_its_other_address` and `test_a_name_that_gets_no_answer_holds_up_no_join`.

**Cost.** None.
