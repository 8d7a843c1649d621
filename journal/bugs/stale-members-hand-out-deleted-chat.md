# Members who missed a deletion hand that chat out

**Found by** a test from outside, of sleeping laptops.

**How it showed.** Two laptops slept through `delete_chat`, woke as a guest returned, and gave it the line.

**Cause.** A member served its log to any former member, however old its own ledger was.

**Fix.** [`TextGate`](../who-is-current.md) lets chat go only to a run whose join the sender has applied, and not while the sender is in doubt.

**Cost.** A returning member gets chat only after its join.

**Tests.** `StaleMembers.HandOutNoChatThatWasDeletedMeanwhile`.
