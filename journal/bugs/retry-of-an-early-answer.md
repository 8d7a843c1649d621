# A retried order could take effect twice

**Found by** independent testing of the JSON lines.

**How it showed.** A mute that was among the last 10,000 requests was applied again when it was sent again.

**Cause.** The book forgot requests in the order of their answers, and an order is answered before earlier chat.

**Fix.** It forgets them in the order in which they were read.

**Test.** `RequestBook.RemembersAnOrderThatWasAnsweredBeforeEarlierChat`.

**Cost.** None.
