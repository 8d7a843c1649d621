# An owner who had been dropped was told that she was no moderator

**Symptom.** Between reading of her own removal from the roster and joining again, `moderator_link` was refused with "not a moderator". A `transfer_host` was refused with "not the host or a moderator".

**Cause.** Both looked for her rights on the roster, which lists only those who are present. Rights belong to the ledger's account, which outlasts an absence. Orders were already judged by that. [An earlier bug](creator-is-told-she-is-no-moderator.md) had the same cause, and its fix covered only the time before the first join.

**Fix.** `CallView::moderator()` reads the account. The link is given at once. The host leaves a transfer unanswered until its asker is back, as it does an order.

**Tests.** `DroppedOwner.*`.

**Cost.** None.
