# Peers are listed where strangers at a closed door can see them

**Found by** reading, and the random search.

**How it showed.** Strangers at an empty call dialled each other, or a member who had missed the closing. A door that was closed out of the servers' reach left members listed for 25 s.

**Cause.** Every peer took a place in its invite's room at once. A withdrawal was sent once, whether or not it arrived.

**Fix.** A peer takes [no place until it knows the door](../who-is-current.md). Withdrawals are repeated every 250 ms until the server answers.

**Cost.** The first to come to an empty call is listed about 0.8 s later, and members up to 1.5 s later after an outage.

**Tests.** `ClosedDoor.*`.
