# The webhook was stuck on one post

**Found by** a test from outside.

**How it showed.** No event arrived while the backend's first address was silent. An interim status, or an answer with 9 kB of headers, repeated one post for ever.

**Cause.** The addresses were tried in turn under one deadline. The first status line was taken for the answer, and the parser had its default limit of 8 kB.

**Fix.** The attempts to connect overlap, interim answers are skipped, and headers may have 256 kB. An address that takes the connection has a deadline of its own, after which the next is asked. The webhook and the choice of a group now share that client, whose parsers have a fuzz target.

**Tests.** `test_an_address_that_is_silent_hides_no_other`, `test_an_address_that_connects_and_never_answers_hides_no_other` and `test_interim_answers_and_long_headers_repeat_no_post`.

**Cost.** A quarter of a second for each post and silent address, and 15 s for one that connects and never answers.
