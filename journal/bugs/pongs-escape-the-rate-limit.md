# Pongs escape a page's rate limit

**Found by** a review of what each port bounds.

**How it showed.** A client could send pings, pongs or empty fragments as fast as the server could read them.

**Cause.** The limit was on whole messages, and the WebSocket library handles those frames by itself.

**Fix.** More than 500 pings and pongs a second end the connection, and the socket is read at no more than 500 kB a second.

**Test.** `test_a_flood_of_pongs_ends_the_connection` and `test_empty_fragments_are_read_no_faster_than_messages`.

**Cost.** None.
