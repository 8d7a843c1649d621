# Messages were dropped, repeated or out of order

**Found by** tests from outside.

**How it showed.** Ten authors within their limit were all `acked` on fast links, and a listener got 505 of 800 messages. A message came after a later one, and again after its recipient's restart. A member that only relays could write captions.

**Cause.** Every link carried 8 kB of messages a second, whatever its speed. A member forgot each author's latest number as soon as it held no message, compared numbers only within one run of the author, and forgot all at its own restart. Nobody asked whether the author only relays.

**Fix.** A link gives messages a quarter of the rate that congestion control has measured, and falls back to 8 kB while it is congested. Refusing at the author would have let one thin link silence everyone's captions. An author's latest number is remembered as long as its message's name, and the ledger orders the author's runs. A message carries its age, and a member whose earlier run was in that meeting is not given one from before its restart. A relay's messages are refused at the relay, and dropped by their recipients.

**Cost.** Up to six more bytes in a message. A member that restarts misses what was sent while it was down, and the author of a private message is then told `unknown`. Members of release 0.6.0 pass on no age, so a message that has gone through one can still come twice.

**Tests.** `Messages.*` in `tests/owner/messages_test.cpp`.
