# Firefox stays out after a long outage

**Found by** a test from outside, of pages.

**How it showed.** After the server had been down for a minute, a Firefox tab took 25 to 33 s more to come back.

**Cause.** Firefox puts off a WebSocket by half as long again for each one to that server that has failed.

**Fix.** After a failure the page asks `/ws` with a plain request, and opens a WebSocket only once the rendezvous answers.

**Test.** `test_firefox_is_given_no_run_of_failed_websockets_to_back_off_from`.

**Cost.** One more round trip when a page reconnects after a failed try.
