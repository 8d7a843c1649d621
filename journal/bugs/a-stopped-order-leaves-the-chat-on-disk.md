# An `order` that was stopped left the call's chat on disk

**Found by** a test from outside.

**How it showed.** After a SIGTERM, a state folder with the chat in plain text stayed in the temporary folder for good. The manual says that `order` stores nothing.

**Cause.** Each errand ran on a real state folder, which only a destructor removed.

**Fix.** An errand keeps its log in memory. A signal handler would have missed SIGKILL and power cuts, and a library may not install one. The key is now read once, and not again by the session, so it may also come through a pipe.

**Cost.** The part of the log that the errand reads is in memory while it runs. A killed `order` leaves an empty lock file, which the next one for that call removes.

**Tests.** `test_an_order_that_is_killed_leaves_nothing_of_the_call` and `test_a_key_may_come_through_a_pipe_in_pieces`.
