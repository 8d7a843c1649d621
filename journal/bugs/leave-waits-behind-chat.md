# A leave waits behind queued chat, and is never logged

**Found** by independent testing at the terminal: a guest pasted 400 lines and pressed Ctrl-C. It said `left`, but the host saw no
leave, and as the other of a pair could acknowledge nothing more.

**Cause.** The leave was numbered after every queued request, and the process ends after 2.6 s whatever is left.

**Fix.** Queued requests get 1.5 s. Those that have no number by then are refused, which is true, since they were never sent. The
numbered kilobyte and the leave may then overdraw their author's share, as an order does. The seat goes as soon as the member
[begins to leave](departing-member-takes-the-crown.md), so a pair's host no longer depends on the leave getting through.

Refusing the queue at once would be simpler, but a script that writes fifty lines and then leaves expects them to be sent.

**Test.** `LongPaste` in `tests/stories/departure_test.cpp`, for the guest and for the host.

**Cost.** Lines that would have gone out between 1.5 and 2.5 s after the leave are now refused.
