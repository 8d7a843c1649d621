# A cable beside the Wi-Fi cut a member off

**Found by** independent testing behind NATs.

**How it showed.** When a second interface became the default route, the others lost the member's voice for 8 to 34 s.

**Cause.** The peer looked for paths when the address came, while its packets still left the old way. The route came later,
and nothing listened for routes. It still heard the others on the old path, so it never counted as alone.

**Fix.** `NetworkWatcher` hears routes and rules too, and compares the source address that each family's default route
gives.

**What failed, or was rejected.** Reacting to every change of route was rejected: machines with containers change theirs all
the time. A new gateway under the same source address is still noticed only by silence.

**Test.** `test_a_second_way_out_that_becomes_the_default_costs_no_disconnection` measured 12 s before.

**Cost.** Two route lookups after each notice from the kernel.
