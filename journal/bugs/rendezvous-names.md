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

The first fix kept whichever address answered, for good. A second round of testing showed that an outage of 4 s could leave a host on
IPv6, where it never learnt its new IPv4 address, so guests with only IPv4 stayed out. It now tries the best address again every 20 s,
and `test_a_rendezvous_is_asked_over_ipv4_again_once_that_works` shows that.

**Test.** `test_a_rendezvous_is_tried_at_its_other_address` and `test_a_name_that_gets_no_answer_holds_up_no_join`.

**Cost.** A peer whose IPv4 is broken spends a few seconds in each 20 asking there in vain. Its entry outlasts that.
