# Two peers reported `hosting`

**Found by** independent testing of the metrics.

**How it showed.** A host that was cut off served `lanternhall_hosting 1` long after the others had elected another.

**Cause.** The figure compared its own name with that of the last host that it knew.

**Fix.** It is 0 while the peer is `disconnected`. For the few seconds before that, two may still report 1.

**Test.** `test_a_host_that_has_lost_its_voters_does_not_count_as_hosting`.

**Cost.** None.
