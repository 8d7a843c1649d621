# Adding rendezvous stranded the first invite

**Found by** independent testing of the operator's tools.

**How it showed.** The founder returned with more rendezvous addresses, the first among them. In about half of calls a
member with the earlier invite then found nobody.

**Cause.** Each member picks a call's two holders by their position in its own list. With a longer list both could be new
servers.

**Fix.** The first server of the list holds the call too, at the slow refresh. A seeker asks every server after 2 s.

**What was rejected.** Picking holders by a hash of their address moves fewer calls, but still some.

**Test.** `test_the_first_invite_still_works_after_rendezvous_are_added`.

**Cost.** With three servers, a third of calls send the first one three more requests in 15 s.
