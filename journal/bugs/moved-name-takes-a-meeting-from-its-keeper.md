# A name that moves takes a meeting from its keeper

**Found by** the case of an earlier bug, which passed in 1 run of 4 on 0.5.0.

**How it showed.** An operator pointed the server's name at a second server, with another key, and left the first running. Within 20 s the meeting's events stopped, and members said that their server did not answer.

**Cause.** `Quorum::set_servers` closed every connection whose address was no longer named.

**Fix.** A server of the call that still answers is kept until the same server answers at a named address.

**Test.** `MovedName.DoesNotTakeAHostFromTheServerThatStillHasItsCall`.

**Cost.** None.
