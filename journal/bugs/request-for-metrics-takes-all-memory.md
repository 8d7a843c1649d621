# One request to the metrics port takes memory without bound

**Found by** a test from outside, of the servers' ports.

**How it showed.** 100 MB of headers made the process grow by as much.

**Cause.** The HTTP library bounds a header's length only after reading it, and neither their number nor a chunked body. Only `lanternhall-meet` read through a bounded stream, and only for the head.

**Fix.** That stream is now `web::RequestServer`, which the metrics, the demo and `lanternhall-meet` share. It allows 32 kB of head, cookies apart, and 1 MB in all.

**Test.** `test_a_request_that_never_ends_is_cut_off`.

**Cost.** A connection that says nothing for 1 s is closed.
